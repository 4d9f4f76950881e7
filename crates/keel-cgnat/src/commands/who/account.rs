//! What is known of a holder's account, in words.

use crate::block_log::{Attribution, Session};
use crate::output::{printable, quoted};

/// A sentence for each session, and for each reason to doubt that those are all.
pub(super) fn sentences(
    Attribution { account, sessions, not_searched, unplaced }: &Attribution,
) -> Vec<String> {
    let sentence = |it: &Session| {
        let (name, end) =
            (quoted(&it.account), if it.stopped { "its Stop at" } else { "its last update at" });
        let reported = format!(
            "session {} on {} is reported from {} to {end} {}",
            quoted(&it.session),
            it.nas,
            it.from,
            it.until
        );
        printable(&match account {
            Some(_) => format!("The account was {name}: {reported}."),
            None => format!("Not proven: the account may be {name}, whose {reported}."),
        })
    };
    let unknown = match not_searched.is_empty() {
        true => "The account is not known: RADIUS has reported no session for that time.",
        false => "The account is not known: the disks that could be read have no session for that time.",
    };
    let mut lines = Vec::from_iter(sessions.iter().map(sentence));
    lines.extend(sessions.is_empty().then(|| unknown.to_owned()));
    lines.extend(not_searched.iter().map(|it| format!("Not searched for accounts: {it}.")));
    lines.extend(unplaced.iter().map(|it| format!("The accounts in {it} may be another cluster's.")));
    lines
}
