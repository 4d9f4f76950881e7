//! One request: who sends it, what it asks for, and its answer.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use axum::Router;
use axum::body::to_bytes;
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, on};
use clap::ArgMatches;
use jiff::Timestamp;
use keel_node::admin::Invocation;
use keel_node::caller::on_behalf_of;
use keel_node::config::without_secrets;
use serde_json::{Map, Value, json};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::openapi;
use super::routes::{ROUTES, Route};
use super::server::PATIENCE;
use super::tokens;
use crate::config::Config;
use crate::output::{Refused, WrongArgument, printable, say};

const LONGEST_BODY: usize = 16 << 10;
/// Each may keep every node busy. Further ones wait.
const QUESTIONS_AT_ONCE: usize = 8;

/// What all requests share.
pub(super) struct Site {
    config: Config,
    path: PathBuf,
    tokens: PathBuf,
    questions: Arc<Semaphore>,
    /// One at a time, since they would only overtake each other.
    edits: Arc<Semaphore>,
}

struct Failure(StatusCode, String);

impl Failure {
    fn bad(words: impl Into<String>) -> Self {
        Self(StatusCode::BAD_REQUEST, words.into())
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let status = match () {
            () if error.is::<WrongArgument>() => StatusCode::BAD_REQUEST,
            () if error.is::<Refused>() => StatusCode::UNPROCESSABLE_ENTITY,
            () => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, without_secrets(&format!("{error:#}")))
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge =
            (self.0 == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.0, challenge, document(&json!({ "error": self.1 }))).into_response()
    }
}

fn document(value: &Value) -> Response {
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
    (headers, format!("{value}\n")).into_response()
}

pub(super) fn router(site: Arc<Site>) -> Router {
    let add = |router: Router, route: &'static Route| {
        let (site, method) = (site.clone(), route.method.clone().try_into().expect("axum knows it"));
        router.route(route.path, on(method, move |request: Request| site.respond(route, request)))
    };
    let lost =
        |status, what| async move || Failure(status, format!("there is no such {what}; see /openapi.json"));
    (ROUTES.iter().fold(Router::new(), add))
        .route("/openapi.json", get(async || document(&openapi::document())))
        .fallback(lost(StatusCode::NOT_FOUND, "path"))
        .method_not_allowed_fallback(lost(StatusCode::METHOD_NOT_ALLOWED, "method for this path"))
}

impl Site {
    pub fn new(config: Config, path: PathBuf, tokens: PathBuf) -> Self {
        let [questions, edits] = [QUESTIONS_AT_ONCE, 1].map(|places| Arc::new(Semaphore::new(places)));
        Self { config, path, tokens, questions, edits }
    }

    async fn respond(self: Arc<Self>, route: &'static Route, request: Request) -> Response {
        let peer = request.extensions().get::<SocketAddr>().expect("the server has added it").ip();
        let (name, outcome) = match self.authenticate(&request) {
            Ok((name, holder)) if holder.roles.contains(&route.role) => {
                let user = format!("{name} (API, from {peer})");
                (name, self.perform(route, user, request).await)
            }
            Ok((name, _)) => {
                let words = format!("this needs a token with the role `{}`", <&str>::from(route.role));
                (name, Err(Failure(StatusCode::FORBIDDEN, words)))
            }
            Err(failure) => ("-".to_owned(), Err(failure)),
        };
        let response = outcome.map_or_else(Failure::into_response, |value| document(&value));
        let (now, name, status) = (Timestamp::now(), printable(&name), response.status().as_u16());
        say!("{now:.3} {peer} {name} {} {} {status}", route.method, route.path);
        response
    }

    fn authenticate(&self, request: &Request) -> Result<(String, tokens::Holder), Failure> {
        let refusal = |words: &str| Failure(StatusCode::UNAUTHORIZED, words.to_owned());
        let given =
            request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        let (_, token) = given
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| refusal("send a token from `keel api-token`, as `Authorization: Bearer TOKEN`"))?;
        let holder = tokens::holder_of(&self.tokens, token.trim()).map_err(|error| {
            crate::output::complain(format_args!("{error:#}"));
            anyhow!("the server cannot read its tokens; see its log")
        });
        holder?.ok_or_else(|| refusal("that token is not known"))
    }

    async fn perform(
        self: Arc<Self>,
        route: &'static Route,
        user: String,
        request: Request,
    ) -> Result<Value, Failure> {
        let words = words_for(route, parameters_of(request).await?)?;
        let (matches, command) = (parse(route, &words)?, command_line(route, &words)?);
        let places = if route.is_edit() { &self.edits } else { &self.questions };
        let place = places.clone().acquire_owned().await;
        // It goes on if the client hangs up.
        let working = spawn_blocking(move || {
            let _place = place;
            let mut config = self.config.clone();
            config.reread_key(&self.path);
            on_behalf_of(user, command, || (route.run)(&matches, &config, &self.path))
        });
        let (outcome, said) = working.await.map_err(anyhow::Error::from)?;
        Ok(outcome.map(|value| if route.is_edit() { said.into() } else { value })?)
    }
}

/// Those of its query, and for a POST those of its body, which is a JSON object.
async fn parameters_of(request: Request) -> Result<Vec<(String, String)>, Failure> {
    let (head, body) = request.into_parts();
    let query = head.uri.query().unwrap_or_default();
    let mut parameters = Vec::from_iter(form_urlencoded::parse(query.as_bytes()).into_owned());
    let body = timeout(PATIENCE, to_bytes(body, LONGEST_BODY)).await;
    let body =
        body.map_err(|_| Failure(StatusCode::REQUEST_TIMEOUT, "the body did not come in time".to_owned()))?;
    let too_long = format!("the body must be whole, and no longer than {LONGEST_BODY} bytes");
    let body = body.map_err(|_| Failure(StatusCode::PAYLOAD_TOO_LARGE, too_long))?;
    if body.is_empty() {
        return Ok(parameters);
    } else if head.method != Method::POST {
        return Err(Failure::bad("only a POST has a body; put the parameters in the query"));
    }
    let object: Map<String, Value> =
        serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body))
            .map_err(|error| Failure::bad(format!("the body is no JSON object: {error}")))?;
    for (name, value) in object {
        match value {
            Value::Null => {}
            Value::String(text) => parameters.push((name, text)),
            Value::Bool(_) | Value::Number(_) => parameters.push((name, value.to_string())),
            _ => return Err(Failure::bad(format!("`{name}` must be one value"))),
        }
    }
    Ok(parameters)
}

/// The command line for these parameters. No value can become an option.
fn words_for(route: &Route, parameters: Vec<(String, String)>) -> Result<Vec<String>, Failure> {
    let (arguments, mut words, mut positional) = (route.arguments(), Vec::new(), Vec::new());
    for (name, value) in parameters {
        let Some(argument) = arguments.iter().find(|it| it.get_id() == &*name) else {
            let known = Vec::from_iter(arguments.iter().map(|it| it.get_id().as_str()));
            return Err(Failure::bad(format!("there is no parameter `{name}`; this takes {known:?}")));
        };
        match (argument.get_long(), argument.get_action().takes_values(), &*value) {
            (None, ..) => positional.push(value),
            (Some(long), true, _) => words.push(format!("--{long}={value}")),
            (Some(long), false, "true") => words.push(format!("--{long}")),
            (Some(_), false, "false") => {}
            _ => return Err(Failure::bad(format!("`{name}` must be true or false"))),
        }
    }
    if route.is_edit() && !words.iter().any(|it| it == "--dry-run") {
        words.push("--yes".to_owned());
    }
    words.extend((!positional.is_empty()).then(|| "--".to_owned()).into_iter().chain(positional));
    Ok(words)
}

/// For the audit log, which must have all of it, and in which no value may pass for another parameter.
fn command_line(route: &Route, words: &[String]) -> Result<String, Failure> {
    let spaced = |word: &String| Invocation::quoted(&Vec::from_iter(word.split_whitespace()).join(" "));
    let line = format!("{} {}", route.command, Vec::from_iter(words.iter().map(spaced)).join(" "));
    match line.len() {
        ..=Invocation::LONGEST_COMMAND => Ok(line),
        bytes => Err(Failure::bad(format!(
            "the parameters take {bytes} bytes, and may take {}",
            Invocation::LONGEST_COMMAND
        ))),
    }
}

fn parse(route: &Route, words: &[String]) -> Result<ArgMatches, Failure> {
    route.parser().try_get_matches_from(words).map_err(|error| {
        let text = error.to_string();
        let reason = text.trim_start_matches("error: ").split("\n\nUsage:").next().unwrap_or_default();
        Failure::bad(Vec::from_iter(reason.split_whitespace()).join(" "))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(path: &str, parameters: &[(&str, &str)]) -> Option<String> {
        let route = ROUTES.iter().find(|it| it.path == path).unwrap();
        let parameters =
            parameters.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
        words_for(route, parameters).and_then(|words| parse(route, &words)).err().map(|it| it.1)
    }

    #[test]
    fn the_audit_log_has_all_that_a_client_asks_or_the_request_is_refused() {
        let line = |at: String| {
            let route = ROUTES.iter().find(|it| it.path == "/v1/who").unwrap();
            let parameters =
                vec![("at".to_owned(), at), ("external".to_owned(), "198.18.0.1:2000".to_owned())];
            words_for(route, parameters).and_then(|words| command_line(route, &words)).map_err(|it| it.0)
        };
        assert_eq!(
            line(" ".repeat(3000) + "1800000000").unwrap(),
            r#"who "--at= 1800000000" -- 198.18.0.1:2000"#
        );
        assert_eq!(line("0".repeat(3000) + "1800000000"), Err(StatusCode::BAD_REQUEST));
    }

    #[test]
    fn a_client_reaches_no_option_that_its_route_does_not_list() {
        assert_eq!(refusal("/v1/who", &[("external", "198.18.0.1:2000"), ("zone", "-0500")]), None);
        for (path, parameters, words) in [
            ("/v1/who", &[("file", "notes.csv")][..], "no parameter `file`"),
            ("/v1/who", &[("external", "--file=notes.csv")], "invalid value '--file=notes.csv'"),
            ("/v1/who", &[], "required"),
            ("/v1/exclusions", &[("address", "198.18.0.1"), ("rejudge", "true")], "no parameter `rejudge`"),
            ("/v1/exclusions", &[("address", "198.18.0.1"), ("dry_run", "yes")], "true or false"),
            ("/v1/flows", &[("limit", "1"), ("limit", "2")], "multiple times"),
        ] {
            let said = refusal(path, parameters).unwrap_or_default();
            assert!(said.contains(words), "{parameters:?}: {said}");
        }
    }
}
