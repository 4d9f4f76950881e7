//! `keel edit`: one item of a list in the policy. To make the same edit twice is the same as to make it once.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use ipnet::IpNet;
use keel_functions::{AddressRange, ClassSettings, Forward, Protocol};
use keel_node::commands::Change;
use keel_node::config::parse_any_prefix;
use serde::Serialize;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use super::release::release_routes;
use crate::config::Config;
use crate::output::complain;

/// The arguments of `keel edit`.
#[derive(clap::Subcommand)]
pub enum Edit {
    /// Add a port forward.
    AddForward(Editing<AddForward>),
    /// Remove a port forward. Its open flows go on.
    RemoveForward(Editing<RemoveForward>),
    /// Put a subscriber, or a prefix of them, into a class.
    AddMember(Editing<Member<true>>),
    /// Take a subscriber, or a prefix of them, out of a class.
    RemoveMember(Editing<Member<false>>),
    /// Stop giving out an external address.
    AddExclusion(Editing<Exclusion<true>>),
    /// Give out an excluded address again.
    RemoveExclusion(Editing<Exclusion<false>>),
}

impl Edit {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        match self {
            Self::AddForward(it) => it.run(config),
            Self::RemoveForward(it) => it.run(config),
            Self::AddMember(it) => it.run(config),
            Self::RemoveMember(it) => it.run(config),
            Self::AddExclusion(it) => it.run(config),
            Self::RemoveExclusion(it) => it.run(config),
        }
    }
}

/// What an edit does to one list.
pub trait ListEdit: Args {
    type Item: Serialize + DeserializeOwned;
    /// Its section and key.
    const LIST: [&str; 2];
    /// Whether it can leave a route that no flow needs.
    const ENDS_ROUTES: bool = false;

    /// For the policy's history.
    fn action(&self) -> String;

    fn change(&self, list: &mut Vec<Self::Item>) -> Result<()>;
}

#[derive(Args)]
pub struct Editing<E: ListEdit> {
    #[command(flatten)]
    edit: E,
    #[command(flatten)]
    change: Change,
}

impl<E: ListEdit> Editing<E> {
    pub(super) fn run(&self, config: &Config) -> Result<()> {
        self.change.edit(config, &self.edit.action(), |sections| change_list(&self.edit, sections))?;
        // The edit is in force, and the next will try again.
        if E::ENDS_ROUTES
            && let Err(error) = release_routes(&self.change, config)
        {
            complain(format!("warning: the routes of former members stay for now: {error:#}"));
        }
        Ok(())
    }
}

fn change_list<E: ListEdit>(edit: &E, sections: &mut Table) -> Result<()> {
    let [name, key] = E::LIST;
    let section = sections.get_mut(name).and_then(Value::as_table_mut);
    let section = section.with_context(|| format!("the policy has no `[{name}]`"))?;
    let mut list = section.remove(key).map(Value::try_into).transpose()?.unwrap_or_default();
    edit.change(&mut list)?;
    section.insert(key.to_owned(), Value::try_from(list)?);
    Ok(())
}

#[derive(Args)]
pub struct RemoveForward {
    /// tcp or udp.
    #[arg(long)]
    protocol: Protocol,
    /// The address and port that the outside sends to.
    #[arg(long, value_name = "ADDRESS:PORT")]
    external: SocketAddrV4,
}

impl RemoveForward {
    fn is_about(&self, forward: &Forward) -> bool {
        (forward.protocol, forward.external) == (self.protocol, self.external)
    }

    fn is_in_range(&self, forward: &Forward) -> bool {
        let skipped = self.external.port().checked_sub(forward.external.port());
        (forward.protocol, forward.external.ip()) == (self.protocol, self.external.ip())
            && forward.ports.zip(skipped).is_some_and(|(ports, it)| ports.get() > 1 && it < ports.get())
    }
}

impl ListEdit for RemoveForward {
    type Item = Forward;
    const LIST: [&str; 2] = ["nat", "forwards"];

    fn action(&self) -> String {
        format!("remove the forward of {} {}", self.protocol, self.external)
    }

    fn change(&self, forwards: &mut Vec<Forward>) -> Result<()> {
        if let Some(range) = forwards.iter().find(|it| self.is_in_range(it)) {
            bail!("that port is part of the range {range}; change that in a file, and run `keel apply`");
        }
        forwards.retain(|it| !self.is_about(it));
        Ok(())
    }
}

#[derive(Args)]
pub struct AddForward {
    #[command(flatten)]
    port: RemoveForward,
    /// The subscriber's own address and port.
    #[arg(long, value_name = "ADDRESS:PORT")]
    inside: SocketAddrV4,
}

impl AddForward {
    fn forward(&self) -> Forward {
        Forward::new(self.port.protocol, self.port.external, self.inside)
    }
}

impl ListEdit for AddForward {
    type Item = Forward;
    const LIST: [&str; 2] = RemoveForward::LIST;

    fn action(&self) -> String {
        format!("forward {}", self.forward())
    }

    fn change(&self, forwards: &mut Vec<Forward>) -> Result<()> {
        match forwards.iter().find(|it| self.port.is_about(it)) {
            None => forwards.push(self.forward()),
            Some(other) => {
                ensure!(other.inside == self.inside, "there is a forward of {other}; remove that first")
            }
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct Member<const IS_ADDED: bool> {
    /// The name of one of `subscribers.classes`.
    #[arg(long, value_name = "NAME")]
    class: String,
    /// An inside address or prefix, of either family. It is in the class's own realm, if that has one.
    #[arg(long, value_name = "ADDRESS|PREFIX", value_parser = parse_any_prefix)]
    subscriber: IpNet,
}

impl<const IS_ADDED: bool> ListEdit for Member<IS_ADDED> {
    type Item = ClassSettings;
    const LIST: [&str; 2] = ["subscribers", "classes"];
    const ENDS_ROUTES: bool = !IS_ADDED;

    fn action(&self) -> String {
        let (verb, preposition) = if IS_ADDED { ("add", "to") } else { ("remove", "from") };
        format!("{verb} {} {preposition} the class {:?}", self.subscriber, self.class)
    }

    fn change(&self, classes: &mut Vec<ClassSettings>) -> Result<()> {
        let Self { class: name, subscriber } = self;
        let Some(ClassSettings { prefixes, except, .. }) = classes.iter_mut().find(|it| it.name == *name)
        else {
            bail!("there is no class {name:?}; make it with `keel apply`");
        };
        let has = |list: &[IpNet]| list.iter().any(|it| it.contains(subscriber));
        if IS_ADDED {
            if prefixes == except {
                (*prefixes, *except) = Default::default();
            }
            *except = except.iter().flat_map(|&it| without(it, *subscriber)).collect();
            if !has(prefixes) {
                prefixes.retain(|it| !subscriber.contains(it));
                prefixes.push(*subscriber);
            }
        } else if prefixes.iter().all(|it| subscriber.contains(it)) {
            // A class must list a prefix, so the last stays as an exception.
            except.clone_from(prefixes);
        } else if !has(except) {
            prefixes.retain(|it| !subscriber.contains(it));
            except.retain(|it| !subscriber.contains(it));
            except.extend(has(prefixes).then_some(subscriber));
        }
        Ok(())
    }
}

/// The prefixes that make up all of `whole` but `part`.
fn without(whole: IpNet, part: IpNet) -> Vec<IpNet> {
    match whole.subnets(whole.prefix_len() + 1) {
        _ if part.contains(&whole) => Vec::new(),
        Ok(halves) if whole.contains(&part) => halves.flat_map(|half| without(half, part)).collect(),
        _ => vec![whole],
    }
}

#[derive(Args)]
pub struct Exclusion<const IS_ADDED: bool> {
    /// An address of any pool.
    #[arg(long)]
    address: Ipv4Addr,
}

impl<const IS_ADDED: bool> ListEdit for Exclusion<IS_ADDED> {
    type Item = AddressRange;
    const LIST: [&str; 2] = ["nat", "exclude"];

    fn action(&self) -> String {
        format!("{} {}", if IS_ADDED { "exclude" } else { "stop excluding" }, self.address)
    }

    fn change(&self, excluded: &mut Vec<AddressRange>) -> Result<()> {
        let (address, bits) = (self.address, self.address.to_bits());
        if IS_ADDED {
            excluded.extend(
                excluded.iter().all(|it| !it.contains(address)).then_some(AddressRange::from(address)),
            );
        } else {
            let rest = |range: &AddressRange| match range.contains(address) {
                true => [
                    bits.checked_sub(1).and_then(|it| AddressRange::new(range.first(), it.into())),
                    bits.checked_add(1).and_then(|it| AddressRange::new(it.into(), range.last())),
                ],
                false => [Some(*range), None],
            };
            *excluded = excluded.iter().flat_map(rest).flatten().collect();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is made twice.
    fn edited<E: ListEdit>(edit: &E, before: &str) -> Value {
        let mut sections: Table = before.parse().unwrap();
        change_list(edit, &mut sections).unwrap();
        let once = sections.clone();
        change_list(edit, &mut sections).unwrap();
        assert_eq!(sections, once);
        sections[E::LIST[0]][E::LIST[1]].clone()
    }

    #[test]
    fn a_member_is_added_or_removed_wherever_it_lies() {
        let before = "subscribers.classes = [{ name = 'a', prefixes = ['10.0.0.0/24', '10.0.1.1'], except = ['10.0.0.8/30'] }]";
        for (is_added, subscriber, prefixes, except) in [
            (true, "10.0.0.1", "10.0.0.0/24 10.0.1.1/32", "10.0.0.8/30"),
            (true, "10.0.0.9", "10.0.0.0/24 10.0.1.1/32", "10.0.0.8/32 10.0.0.10/31"),
            (true, "10.0.1.0/24", "10.0.0.0/24 10.0.1.0/24", "10.0.0.8/30"),
            (false, "10.0.1.1", "10.0.0.0/24", "10.0.0.8/30"),
            (false, "10.0.0.9", "10.0.0.0/24 10.0.1.1/32", "10.0.0.8/30"),
            (false, "10.0.0.0/28", "10.0.0.0/24 10.0.1.1/32", "10.0.0.0/28"),
            (false, "10.0.0.0/24", "10.0.1.1/32", ""),
            (false, "10.9.9.9", "10.0.0.0/24 10.0.1.1/32", "10.0.0.8/30"),
        ] {
            let (class, subscriber) = ("a".to_owned(), parse_any_prefix(subscriber).unwrap());
            let classes = match is_added {
                true => edited(&Member::<true> { class, subscriber }, before),
                false => edited(&Member::<false> { class, subscriber }, before),
            };
            let after: ClassSettings = classes[0].clone().try_into().unwrap();
            let text = |list: &[IpNet]| Vec::from_iter(list.iter().map(IpNet::to_string)).join(" ");
            assert_eq!([text(&after.prefixes), text(&after.except)], [prefixes, except], "{subscriber}");
        }
    }

    #[test]
    fn a_class_outlasts_its_last_member() {
        let lists = |classes: &Value| [&classes[0]["prefixes"], &classes[0]["except"]].map(Value::to_string);
        let (class, [last, next]) =
            ("a".to_owned(), ["10.0.0.1", "10.0.0.9"].map(|it| parse_any_prefix(it).unwrap()));
        let before = "subscribers.classes = [{ name = 'a', prefixes = ['10.0.0.1'] }]";
        let emptied = edited(&Member::<false> { class: class.clone(), subscriber: last }, before);
        assert_eq!(lists(&emptied), [r#"["10.0.0.1/32"]"#; 2]);
        let refilled =
            edited(&Member::<true> { class, subscriber: next }, &format!("subscribers.classes = {emptied}"));
        let after: ClassSettings = refilled[0].clone().try_into().unwrap();
        assert_eq!((after.prefixes, after.except), (vec![next], vec![]));
    }

    #[test]
    fn an_address_leaves_the_middle_of_an_excluded_range() {
        let edit = Exclusion::<false> { address: [198, 18, 0, 2].into() };
        let after: Vec<AddressRange> = edited(&edit, "nat.exclude = ['198.18.0.0/29']").try_into().unwrap();
        assert_eq!(after, ["198.18.0.0/31", "198.18.0.3-198.18.0.7"].map(|it| it.parse().unwrap()));
    }

    #[test]
    fn an_address_leaves_every_entry_that_excludes_it() {
        let edit = Exclusion::<false> { address: [198, 18, 0, 1].into() };
        let after: Vec<AddressRange> =
            edited(&edit, "nat.exclude = ['198.18.0.0/31', '198.18.0.1']").try_into().unwrap();
        assert_eq!(after, ["198.18.0.0".parse().unwrap()]);
    }

    #[test]
    fn no_port_of_a_range_is_removed_alone() {
        let at = |port| SocketAddrV4::new([198, 18, 0, 1].into(), port);
        let range = Forward { ports: 100.try_into().ok(), ..Forward::new(Protocol::Udp, at(5000), at(80)) };
        let mut forwards = vec![range];
        let remove = |port| RemoveForward { protocol: Protocol::Udp, external: at(port) };
        let refused = [4999, 5000, 5099, 5100].map(|port| remove(port).change(&mut forwards).is_err());
        assert_eq!((refused, forwards), ([false, true, true, false], vec![range]));
    }
}
