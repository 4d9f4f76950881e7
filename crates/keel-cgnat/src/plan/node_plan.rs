//! What a node's file and the cluster's policy come to.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};

use keel_functions::{LogSettings, Plan};
use keel_node::function::{self, Policy};

use super::bgp::Bgp;
use super::floods::Floods;
use super::radius::Radius;

/// The functions' plan, and the settings of one node's log and routes.
pub struct NodePlan {
    pub plan: Arc<Plan>,
    pub log: LogSettings,
    pub bgp: Option<Bgp>,
    pub floods: Floods,
    pub radius: Option<Radius>,
    /// `wire.inside.realms`.
    pub takes_realms: bool,
    /// What else a realm may need of `[wire]`, and this node lacks.
    pub wire_lacks: Vec<String>,
    /// The plan's.
    pub(super) policy: Policy,
    /// The addresses that the workers avoid because of floods. All versions of a node's plan share this.
    avoided: Arc<Mutex<Vec<Ipv4Addr>>>,
    /// Those of the time when this version was made, and the plan without them.
    variant: Option<(Vec<Ipv4Addr>, Arc<Plan>)>,
}

impl NodePlan {
    pub fn new(plan: Plan, log: LogSettings, bgp: Option<Bgp>) -> Self {
        Self {
            policy: Policy::of(plan.policy()),
            plan: Arc::new(plan),
            log,
            bgp,
            floods: Floods::default(),
            radius: None,
            takes_realms: false,
            wire_lacks: Vec::new(),
            avoided: Arc::default(),
            variant: None,
        }
    }

    /// The same node's settings around another plan.
    pub(super) fn around(&self, plan: Plan) -> Self {
        Self {
            floods: self.floods.clone(),
            radius: self.radius.clone(),
            takes_realms: self.takes_realms,
            wire_lacks: self.wire_lacks.clone(),
            ..Self::new(plan, self.log.clone(), self.bgp.clone())
        }
    }

    pub(crate) fn avoided(&self) -> MutexGuard<'_, Vec<Ipv4Addr>> {
        self.avoided.lock().expect("nothing panics under this lock")
    }

    /// Makes ready to avoid what the `last` version does. If the policy needs those addresses, their blackholes are soon ended.
    pub(super) fn go_on_avoiding(&mut self, last: &Self) {
        let avoided = Some(last.avoided().clone()).filter(|it| !it.is_empty());
        self.variant = avoided.and_then(|it| self.plan.avoiding(&it).ok().map(|plan| (it, Arc::new(plan))));
        self.avoided = last.avoided.clone();
    }

    /// What a worker goes by when it takes up this version.
    pub(crate) fn for_worker(&self) -> &Arc<Plan> {
        self.variant.as_ref().filter(|(it, _)| *it == *self.avoided()).map_or(&self.plan, |(_, plan)| plan)
    }
}

/// The functions' plan within one that the runtime holds.
pub(crate) fn within(plan: &dyn function::Plan) -> &Arc<Plan> {
    &plan.downcast::<NodePlan>().plan
}
