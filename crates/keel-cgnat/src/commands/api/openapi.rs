//! The OpenAPI document. Its parameters and their descriptions are those of the commands' parsers.

use std::any::TypeId;

use axum::http::Method;
use clap::Arg;
use serde_json::{Map, Value, json};

use super::routes::{Key, ROUTES, Route};

const FAILURES: [(&str, &str); 5] = [
    ("400", "A parameter is wrong."),
    ("401", "The token is missing or not known."),
    ("403", "The token lacks the role."),
    ("422", "The cluster refuses this as it stands. Nothing was changed."),
    (
        "503",
        "The cluster could not be asked, or an edit is not known to be in force. It is safe to try again.",
    ),
];

pub(super) fn document() -> Value {
    let mut paths = json!({});
    for route in &ROUTES {
        paths[route.path][route.method.as_str().to_lowercase()] = operation(route);
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": "Keel", "version": env!("CARGO_PKG_VERSION") },
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer", "description": "From `keel api-token`." } },
            "schemas": { "Failure": object_with(&[("error", "string")]) },
        },
    })
}

fn operation(route: &Route) -> Value {
    let in_json = |schema: Value| json!({ "application/json": { "schema": schema } });
    let answer = format!("What `keel {} --json` prints. It may have further keys.", route.command);
    let mut responses =
        json!({ "200": { "description": answer, "content": in_json(object_with(route.keys)) } });
    for (status, meaning) in FAILURES {
        let content = in_json(json!({ "$ref": "#/components/schemas/Failure" }));
        responses[status] = json!({ "description": meaning, "content": content });
    }
    let mut operation = json!({
        "operationId": route.command.replace([' ', '-'], "_"),
        "summary": route.summary,
        "description": format!("It needs the role `{}`.", <&str>::from(route.role)),
        "responses": responses,
    });
    let (arguments, name) = (route.arguments(), |it: &Arg| it.get_id().to_string());
    if route.method == Method::POST {
        let properties = Map::from_iter(arguments.iter().map(|it| (name(it), schema_of(it))));
        let required = Vec::from_iter(arguments.iter().filter(|it| it.is_required_set()).map(name));
        let schema = json!({ "type": "object", "properties": properties, "required": required, "additionalProperties": false });
        operation["requestBody"] = json!({ "required": true, "content": in_json(schema) });
    } else {
        let parameter = |it| json!({ "name": name(it), "in": "query", "required": it.is_required_set(), "schema": schema_of(it) });
        operation["parameters"] = arguments.iter().map(parameter).collect();
    }
    operation
}

fn schema_of(argument: &Arg) -> Value {
    let parsed = argument.get_value_parser().type_id();
    let is_number =
        [TypeId::of::<u16>(), TypeId::of::<u32>(), TypeId::of::<usize>()].iter().any(|it| parsed == *it);
    let kind = match argument.get_action().takes_values() {
        false => "boolean",
        true if is_number => "integer",
        true => "string",
    };
    let mut schema = json!({ "type": kind, "description": argument.get_help().map(ToString::to_string) });
    if let choices @ [_, ..] = &argument.get_possible_values()[..]
        && kind == "string"
    {
        schema["enum"] = choices.iter().map(|it| it.get_name()).collect();
    }
    schema
}

fn object_with(keys: &[Key]) -> Value {
    let property = |&(name, kind): &Key| {
        let kind = kind.strip_suffix('?').map_or(json!(kind), |kind| json!([kind, "null"]));
        (name.to_owned(), json!({ "type": kind }))
    };
    let required = Vec::from_iter(keys.iter().map(|(name, _)| name));
    json!({ "type": "object", "properties": Map::from_iter(keys.iter().map(property)), "required": required })
}
