//! What a node's file and the cluster's policy come to.

use std::sync::Arc;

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
        }
    }
}

/// The functions' plan within one that the runtime holds.
pub(crate) fn within(plan: &dyn function::Plan) -> &Arc<Plan> {
    &plan.downcast::<NodePlan>().plan
}
