//! What differs between two policies, as `keel apply` shows it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::Value;

use crate::function::{Plan, Policy};

/// The lines that go and those that come, with those about one setting together. There are none only if the settings are equal.
pub(crate) fn changes(old: &Policy, new: &Policy) -> Vec<String> {
    let [old, new] = [old, new].map(|Policy { cluster, settings, .. }| {
        let bare = Policy { cluster: *cluster, settings: settings.clone(), ..Policy::default() };
        serde_json::to_value(bare).expect("it is stored as JSON")
    });
    compare("", &old, &new)
}

/// The same for the settings that stand among the policy's in two files, but are each node's own. One that is in either of
/// the `policies`, the running and the next, is not.
pub(crate) fn changes_beside_policy(
    old: &dyn Plan,
    new: &dyn Plan,
    policies: [&Policy; 2],
) -> Result<Vec<String>> {
    let [running, next] = policies;
    let sections = |plan: &dyn Plan| {
        anyhow::Ok(serde_json::to_value(plan.with_policy(running)?.with_policy(next)?.sections()?)?)
    };
    Ok(compare("", &sections(old)?, &sections(new)?))
}

/// A setting that is left out is null.
fn compare(name: &str, old: &Value, new: &Value) -> Vec<String> {
    if old == new {
        return Vec::new();
    }
    let are = |is_kind: fn(&Value) -> bool| [old, new].into_iter().all(|it| is_kind(it) || it.is_null());
    let mut lines = Vec::new();
    if are(Value::is_object) {
        let keys = [old, new].into_iter().filter_map(Value::as_object).flat_map(|fields| fields.keys());
        for key in BTreeSet::from_iter(keys) {
            lines.extend(compare(format!("{name}.{key}").trim_start_matches('.'), &old[key], &new[key]));
        }
    } else if are(Value::is_array) {
        let [old, new] = [old, new].map(|it| it.as_array().map_or(&[][..], Vec::as_slice));
        lines = compare_by_name(name, old, new).unwrap_or_else(|| compare_items(name, old, new));
    }
    // No part shows the difference, as between an empty list and none, or between two orders.
    if lines.is_empty() && !(old.is_object() && new.is_object()) {
        let whole = [('-', old), ('+', new)].into_iter().filter(|(_, value)| !value.is_null());
        lines.extend(whole.map(|(sign, value)| format!("{sign} {name} = {value}")));
    }
    lines
}

/// `None` unless each entry has a name of its own.
fn compare_by_name(name: &str, old: &[Value], new: &[Value]) -> Option<Vec<String>> {
    let by_name = |items: &[Value]| {
        let named = items.iter().filter_map(|item| {
            let mut fields = item.as_object()?.clone();
            Some((fields.remove("name").filter(Value::is_string)?.to_string(), Value::Object(fields)))
        });
        Some(BTreeMap::from_iter(named)).filter(|named| named.len() == items.len())
    };
    let (old, new) = (by_name(old)?, by_name(new)?);
    let of_entry = |key: &String| {
        let [old, new] = [&old, &new].map(|entries| entries.get(key).unwrap_or(&Value::Null));
        compare(&format!("{name}[{key}]"), old, new)
    };
    Some(BTreeSet::from_iter(old.keys().chain(new.keys())).into_iter().flat_map(of_entry).collect())
}

fn compare_items(name: &str, old: &[Value], new: &[Value]) -> Vec<String> {
    let kept = kept_in_order(old, new);
    let lines = |items: &[Value], side: usize| {
        let kept = BTreeSet::from_iter(kept.iter().map(|places| places[side]));
        Vec::from_iter(
            items.iter().enumerate().filter(|(at, it)| !(it.is_object() && kept.contains(at))).map(describe),
        )
    };
    let only_in = |these: &[String], others: &[String], sign| {
        let others = BTreeSet::from_iter(others);
        Vec::from_iter(these.iter().filter(|it| !others.contains(it)).map(|it| format!("{sign} {name} {it}")))
    };
    let (old, new) = (lines(old, 0), lines(new, 1));
    [only_in(&old, &new, '-'), only_in(&new, &old, '+')].concat()
}

/// The places in each list of the most items that both have in the same order. The order of rules matters, but not their numbers.
fn kept_in_order(old: &[Value], new: &[Value]) -> Vec<[usize; 2]> {
    let mut places = BTreeMap::<_, Vec<_>>::new();
    new.iter().enumerate().rev().for_each(|(at, it)| places.entry(it.to_string()).or_default().push(at));
    // Patience sorting. Each pair has the one before it in its run, and `ends` the last pair of the best run of each length.
    let (mut pairs, mut ends) = (Vec::<([usize; 2], Option<usize>)>::new(), Vec::<usize>::new());
    for (from, item) in old.iter().enumerate() {
        let Some(to) = places.get_mut(&item.to_string()).and_then(Vec::pop) else { continue };
        let length = ends.partition_point(|&end| pairs[end].0[1] < to);
        pairs.push(([from, to], ends[..length].last().copied()));
        ends.splice(length..ends.len().min(length + 1), [pairs.len() - 1]);
    }
    std::iter::successors(ends.last().copied(), |&at| pairs[at].1).map(|at| pairs[at].0).collect()
}

fn describe((at, item): (usize, &Value)) -> String {
    match item {
        Value::Object(fields) => {
            let set = fields.iter().filter(|(_, value)| !value.is_null());
            format!(
                "[{at}]: {}",
                Vec::from_iter(set.map(|(key, value)| format!("{key} = {value}"))).join(", ")
            )
        }
        Value::Array(share) if share.len() == 2 => format!("{}, to shard {}", share[0], share[1]),
        item => item.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn entries_that_have_names_are_compared_by_those_and_key_by_key() {
        let policy = |classes| Policy::of(&json!({ "version": 1, "classes": classes }));
        let old =
            policy(json!([{ "name": "a", "limit": 1 }, { "name": "b", "rules": [{ "action": "drop" }] }]));
        let new =
            policy(json!([{ "name": "b", "rules": [{ "action": "drop" }] }, { "name": "a", "limit": 2 }]));
        assert_eq!(changes(&old, &new), [r#"- classes["a"].limit = 1"#, r#"+ classes["a"].limit = 2"#]);
    }

    #[test]
    fn entries_that_only_get_other_numbers_give_no_line_and_one_that_moves_does() {
        let policy = |ports: &[u16]| {
            Policy::of(
                &json!({ "version": 1, "rules": Vec::from_iter(ports.iter().map(|it| json!({ "port": it }))) }),
            )
        };
        for (new, lines) in [
            (&[2, 3, 4][..], &["- rules [0]: port = 1"][..]),
            (&[1, 9, 2, 3, 4], &["+ rules [1]: port = 9"]),
            (&[2, 3, 4, 1], &["- rules [0]: port = 1", "+ rules [3]: port = 1"]),
            (&[4, 1, 2, 3], &["- rules [3]: port = 4", "+ rules [0]: port = 4"]),
            (&[1, 2, 2, 3, 4], &["+ rules [2]: port = 2"]),
        ] {
            assert_eq!(changes(&policy(&[1, 2, 3, 4]), &policy(new)), lines);
        }
    }

    #[test]
    fn any_two_settings_that_differ_give_a_line() {
        let values = [
            json!(null),
            json!([]),
            json!({}),
            json!({ "ports": [] }),
            json!([1, 2]),
            json!([2, 1]),
            json!([1, 1, 2]),
            json!([[1]]),
            json!([[1, 2, 3]]),
            json!([[1, 2, 4]]),
            json!([{ "name": "a" }]),
            json!([{ "name": "a", "ports": [] }]),
            json!([{ "name": "a", "limit": 1 }, { "name": "b", "limit": 2 }]),
            json!([{ "name": "b", "limit": 2 }, { "name": "a", "limit": 1 }]),
            json!([{ "name": "a", "limit": 1 }, { "name": "a", "limit": 2 }]),
            json!([{ "name": "a", "limit": 2 }]),
        ];
        let policy = |version, value| Policy::of(&json!({ "version": version, "own": { "it": value } }));
        for (old, new) in values.iter().flat_map(|old| values.iter().map(move |new| (old, new))) {
            assert_eq!(changes(&policy(1, old), &policy(2, new)).is_empty(), old == new, "{old} and {new}");
        }
        assert_eq!(
            changes(&policy(1, &values[10]), &policy(1, &values[11])),
            [r#"+ own.it["a"].ports = []"#]
        );
    }
}
