//! What every entry that a node proposes must satisfy, stated apart from the code that builds it.

use keel_state::{Cause, Entry, Epoch, Member, ShardId, Standing, invariant};

/// `me`, which has `standing` in the epoch of `old`, is about to ask etcd to put `new` in its place.
pub(crate) fn check_rewrite(
    shard: ShardId,
    me: Member,
    standing: Option<Standing>,
    old: Option<&Entry>,
    new: &Entry,
) {
    let check = |holds: bool, rule: &str| {
        invariant!(
            holds,
            "shard {shard}: {rule}, but {me:?} as {standing:?} would replace {old:?} with {new:?}"
        );
    };
    // The last epoch is never well formed. Only a damaged map gets there, and every node ignores the entry.
    check(
        new.is_well_formed() || new.epoch == Epoch(u32::MAX),
        "an entry names a backup on another node (rule 1)",
    );
    check(
        new.epoch == old.map_or(Epoch(1), |old| old.epoch.next()),
        "each rewrite takes the next epoch (rule 6)",
    );

    let starts_empty = matches!(new.cause, Cause::Created | Cause::Afresh);
    let kept = old.filter(|_| !starts_empty);
    check(
        new.holders()
            .all(|&it| it.since == new.epoch || kept.and_then(|old| old.holder(it.member)) == Some(it)),
        "a copy is either new or carried over from the last entry (rule 7)",
    );
    let has_complete_copy = |member| match standing {
        Some(Standing::Owner { complete_backups, .. }) if member != me => kept
            .and_then(|old| old.backups.iter().position(|backup| backup.member == member))
            .is_some_and(|at| complete_backups >> at & 1 == 1),
        Some(Standing::Owner { .. } | Standing::Complete) => member == me,
        _ => false,
    };
    if starts_empty {
        check(!has_complete_copy(me), "a shard that has a complete copy never starts empty (rule 11)");
    } else {
        let leads_with_its_copy = has_complete_copy(new.owner.member) && new.owner.since < new.epoch;
        check(leads_with_its_copy, "only a complete copy may lead (rule 5)");
    }
}
