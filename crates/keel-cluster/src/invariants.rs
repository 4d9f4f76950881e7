//! What every entry that a node proposes must satisfy, stated apart from the code that builds it.

use keel_state::{Entry, Epoch, Member, ShardId, Standing, invariant};

use crate::Members;

/// `me`, which has `standing` in the epoch of `old`, is about to ask etcd to put `new` in its place.
pub(crate) fn check_rewrite(
    shard: ShardId,
    me: Member,
    standing: Option<Standing>,
    members: &Members,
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
    check(old.is_none_or(|old| old.policy <= new.policy), "an entry's policy never falls (rule 17)");

    let has_complete_table = standing.is_some_and(Standing::has_complete_table);
    let Some(old) = old.filter(|_| !new.cause.starts_empty()) else {
        return check(!has_complete_table, "a shard that has a complete copy never starts empty (rule 11)");
    };
    let has_more_room =
        old.sizing.zip(new.sizing).is_some_and(|(old, new)| !old.usable().covers(new.usable()));
    check(
        !has_more_room || matches!(standing, Some(Standing::Owner { is_resized: true, .. })),
        "a shard uses only the room that every holder has (rule 19)",
    );
    let is_up_to_date = |member| match standing {
        Some(Standing::Owner { complete_backups, .. }) => {
            let place = old.backups.iter().position(|&backup| backup == member);
            member == me || place.is_some_and(|at| complete_backups >> at & 1 == 1)
        }
        _ => false,
    };
    let leads_with_its_copy = new.owner == me && has_complete_table || is_up_to_date(new.owner);
    check(leads_with_its_copy, "only a complete copy may lead (rule 5)");
    if new.holders().all(is_up_to_date) {
        return;
    }
    check(
        old.listed().all(|member| new.lists(member) || members.has_ended(member)),
        "a copy is kept until the shard is protected without it (rule 15)",
    );
    check(new.keeps_unlisted || !old.keeps_unlisted, "so is one that no entry lists (rule 15)");
    let this = (old.epoch, old.holders().collect());
    let mut epochs = old.past.iter().map(|past| (past.epoch, past.holders.clone())).chain([this]);
    check(
        epochs.all(|(epoch, holders): (Epoch, Vec<Member>)| {
            new.past
                .iter()
                .any(|past| past.epoch >= epoch && past.holders.iter().all(|it| holders.contains(it)))
        }),
        "a new owner must still ask a holder of every epoch since the shard was protected (rule 15)",
    );
}
