//! What is known of a holder's account, in words.

use crate::block_log::{Attribution, Session};
use crate::output::{printable, quoted};

/// A sentence for each session.
pub(super) fn sentences(Attribution { account, sessions }: &Attribution) -> Vec<String> {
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
    match &sessions[..] {
        [] => vec!["The account is not known: RADIUS has reported no session for that time.".to_owned()],
        sessions => sessions.iter().map(sentence).collect(),
    }
}
