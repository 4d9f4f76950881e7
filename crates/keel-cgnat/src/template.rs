//! The text of a syslog message, as the operator wants it.

use anyhow::{Result, bail, ensure};
use keel_functions::LogTemplates;
use serde_json::Value;

use crate::output::printable;

const BLOCK: &[&str] =
    &["cluster", "time", "event", "subscriber", "address", "first_port", "last_port", "since"];
const FLOW: &[&str] = &[
    "cluster",
    "time",
    "event",
    "from",
    "subscriber",
    "protocol",
    "inside_address",
    "inside_port",
    "address",
    "port",
    "remote_address",
    "remote_port",
];
const ACCOUNT: &[&str] =
    &["cluster", "time", "event", "subscriber", "account", "session", "nas", "nas_time", "session_s"];

/// For each kind of event that has one.
#[derive(Clone, Default)]
pub(crate) struct Templates {
    pub block: Option<Template>,
    pub flow: Option<Template>,
    pub account: Option<Template>,
}

impl Templates {
    pub fn new(LogTemplates { block, flow, account }: &LogTemplates) -> Result<Self> {
        let read = |kind, text: &Option<String>, fields| {
            text.as_deref().map(|it| Template::new(kind, it, fields)).transpose()
        };
        Ok(Self {
            block: read("block", block, BLOCK)?,
            flow: read("flow", flow, FLOW)?,
            account: read("account", account, ACCOUNT)?,
        })
    }
}

#[derive(Clone)]
enum Piece {
    Text(String),
    Field(String),
}

/// Text with `{field}` in it. `{{` and `}}` stand for the braces themselves.
#[derive(Clone)]
pub(crate) struct Template(Vec<Piece>);

impl Template {
    fn new(kind: &str, text: &str, fields: &[&str]) -> Result<Self> {
        let (mut pieces, mut rest, setting) = (Vec::new(), text, format!("`log.templates.{kind}`"));
        ensure!(!text.is_empty() && !text.contains(char::is_control), "{setting} must be one line of text");
        while let Some(at) = rest.find(['{', '}']) {
            let (before, brace) = rest.split_at(at);
            pieces.push(Piece::Text(before.to_owned()));
            if brace.starts_with("{{") || brace.starts_with("}}") {
                pieces.push(Piece::Text(brace[..1].to_owned()));
                rest = &brace[2..];
                continue;
            }
            let Some((name, after)) = brace.strip_prefix('{').and_then(|it| it.split_once('}')) else {
                bail!("{setting} has a lone brace; write it twice to keep it")
            };
            ensure!(fields.contains(&name), "{setting} has {{{name}}}; the fields are {}", fields.join(", "));
            pieces.push(Piece::Field(name.to_owned()));
            rest = after;
        }
        pieces.push(Piece::Text(rest.to_owned()));
        Ok(Self(pieces))
    }

    /// A field that the `event` lacks is `-`. No value can begin a line, or end the quotes that it stands in.
    pub fn fill(&self, event: &Value) -> String {
        let text = |piece: &Piece| match piece {
            Piece::Text(text) => text.clone(),
            Piece::Field(name) => match &event[name] {
                Value::Null => "-".to_owned(),
                Value::String(text) => printable(&text.replace('\\', r"\\").replace('"', r#"\""#)),
                other => other.to_string(),
            },
        };
        self.0.iter().map(text).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_users_text_stays_text() {
        let template =
            Template::new("account", r#"{{é}} "{account}" {session} {session_s} {nas_time}"#, ACCOUNT)
                .unwrap();
        let event =
            json!({ "account": "{nas}\"\n<134>1 \\", "session": "007", "session_s": 9, "nas": "bng" });
        assert_eq!(template.fill(&event), r#"{é} "{nas}\"\n<134>1 \\" 007 9 -"#);
    }

    #[test]
    fn a_mistake_is_named() {
        for (text, words) in [
            ("{acount}", "the fields are"),
            ("a}", "lone"),
            ("{time", "lone"),
            ("a\nb", "one line"),
            ("", "one line"),
        ] {
            assert!(Template::new("account", text, ACCOUNT).err().expect(text).to_string().contains(words));
        }
    }
}
