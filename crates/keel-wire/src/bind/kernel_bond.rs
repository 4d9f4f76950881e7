//! Follows a bond of the kernel's. The kernel speaks LACP, watches the links and chooses members, and the workers do as it does.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_io::xdp::{Bonding, Interface, Link, LinkNews, Mode, Program, Station};

use super::link_faults::{self, Fault};
use crate::rings::bonds::Role;

/// The kernel tells of a lost link at once, but not of every step that LACP takes.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

pub(super) struct KernelBond {
    pub name: String,
    pub members: Vec<Member>,
    pub stations: Vec<Station>,
}

/// One that the node has sockets on.
pub(super) struct Member {
    pub name: String,
    /// The sockets are bound to this. An interface that is made again has the same name, but not the same index.
    pub index: Arc<AtomicU32>,
    pub role: Arc<Role>,
}

impl KernelBond {
    /// Gives the members their roles, and starts a thread that keeps those true.
    pub fn follow(self) -> Result<()> {
        let (news, mut newcomers) = (LinkNews::open()?, BTreeMap::new());
        self.set_roles(&Link::all()?);
        let follow = move || loop {
            keel_io::wait_readable([news.as_fd()], LOOK_AGAIN);
            news.clear();
            let Ok(all) = Link::all() else { continue };
            let mut unknown = self.set_roles(&all);
            // Another thread sees to those that were made again.
            unknown.retain(|name| self.members.iter().all(|member| member.name != *name));
            for (name, _) in newcomers.extract_if(.., |name, _| !unknown.contains(name)) {
                link_faults::note(&name, None);
            }
            for name in unknown {
                link_faults::note(&name, Some(Fault::Unknown));
                newcomers.entry(name).or_insert_with_key(|name| lose_echoes_on(name, &self.stations));
            }
        };
        let thread = std::thread::Builder::new().name("bond".into());
        thread.spawn::<_, ()>(follow).map(drop).context("cannot start a thread")
    }

    /// Returns the members that the node has no sockets on.
    fn set_roles(&self, all: &[Link]) -> Vec<String> {
        let bond = all.iter().find(|link| link.name == self.name);
        let mut members = bond.map_or(Vec::new(), |bond| bond.members(all));
        // With LACP the switch sends each frame once, and may use a member before the node has heard of that.
        let receives_on_all = bond.is_some_and(|bond| bond.bonding == Some(Bonding::Lacp));
        for Member { name, index, role } in &self.members {
            let member = members.extract_if(.., |link| link.index == index.load(Relaxed)).next();
            let is_active = member.is_some_and(|link| link.has_carrier && link.is_active);
            role.set(is_active, is_active || receives_on_all);
            if members.iter().all(|newcomer| newcomer.name != *name) {
                link_faults::note(name, member.is_none_or(|link| !link.has_carrier).then_some(Fault::Down));
            }
        }
        members.into_iter().map(|link| link.name.clone()).collect()
    }
}

/// BFD passes a member that has no sockets, and packets do not. A program with no sockets lets the echoes find that out.
pub(super) fn lose_echoes_on(member: &str, stations: &[Station]) -> std::io::Result<Program> {
    let (mut program, _) = Program::load(stations, 1)?;
    program.attach(&Interface::find(member)?, Mode::Generic).map(|()| program)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node has sockets on eth2, with index 2. Returns whether it sends on those, and the members that it cannot use.
    fn roles_with(members: &[(&str, u32)]) -> (bool, Vec<String>) {
        let link = |name: &str, index| Link { name: name.to_owned(), index, ..Link::default() };
        let member = |&(name, index)| Link {
            master: Some(1),
            has_carrier: true,
            is_active: true,
            ..link(name, index)
        };
        let all =
            members.iter().map(member).chain([Link { bonding: Some(Bonding::Lacp), ..link("bond0", 1) }]);
        let role = Arc::<Role>::default();
        let members = vec![Member { name: "eth2".to_owned(), index: Arc::new(2.into()), role: role.clone() }];
        let bond = KernelBond { name: "bond0".to_owned(), members, stations: Vec::new() };
        let unknown = bond.set_roles(&Vec::from_iter(all));
        (role.sends(), unknown)
    }

    #[test]
    fn a_member_that_is_made_again_is_not_taken_for_the_old_one() {
        assert_eq!(roles_with(&[("eth2", 2)]), (true, vec![]));
        assert_eq!(roles_with(&[("eth2", 9)]), (false, vec!["eth2".to_owned()]));
    }

    #[test]
    #[should_panic = "it has no sockets"]
    fn open_bug_a_bonds_new_member_is_used() {
        assert!(roles_with(&[("eth2", 2), ("eth3", 3)]).1.is_empty(), "it has no sockets");
    }
}
