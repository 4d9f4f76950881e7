//! Which command is behind each path.

use std::path::Path;

use anyhow::Result;
use axum::http::Method;
use clap::{Arg, ArgMatches, Args, Command, FromArgMatches};
use keel_node::commands::{Policy, Status};
use serde_json::{Value, json};

use super::tokens::Role;
use crate::commands::edit::{AddForward, Editing, Exclusion, ListEdit, Member, RemoveForward};
use crate::commands::{Flows, Subscriber, Subscribers, Who};
use crate::config::Config;

/// A key of an answer, and its type in JSON Schema's words. With a `?`, it may be null.
pub(super) type Key = (&'static str, &'static str);

pub(super) struct Route {
    pub method: Method,
    pub path: &'static str,
    pub role: Role,
    /// The command line that does the same.
    pub command: &'static str,
    pub summary: &'static str,
    augment: fn(Command) -> Command,
    /// The ids of those of the command's arguments that a client may give. None may name a file.
    parameters: &'static [&'static str],
    /// It is given the configuration and its path.
    pub run: fn(&ArgMatches, &Config, &Path) -> Result<Value>,
    /// The main ones.
    pub keys: &'static [Key],
}

const OF_EDITS: [&str; 2] = ["dry_run", "comment"];

impl Route {
    pub fn parser(&self) -> Command {
        (self.augment)(Command::new("keel").no_binary_name(true).disable_help_flag(true))
    }

    pub fn is_edit(&self) -> bool {
        self.method != Method::GET
    }

    pub fn arguments(&self) -> Vec<Arg> {
        let parser = self.parser();
        let find =
            |id| parser.get_arguments().find(|it| it.get_id() == id).expect("its command has it").clone();
        self.parameters.iter().chain(OF_EDITS.iter().filter(|_| self.is_edit())).map(find).collect()
    }

    const fn edit<E: ListEdit>(
        method: Method,
        path: &'static str,
        [command, summary]: [&'static str; 2],
        parameters: &'static [&'static str],
    ) -> Self {
        Self {
            method,
            path,
            role: Role::Provision,
            command,
            summary,
            augment: Editing::<E>::augment_args,
            parameters,
            run: |matches, config, _| {
                Editing::<E>::from_arg_matches(matches)?.run(config).map(|()| json!({}))
            },
            keys: &[
                ("version", "integer"),
                ("changes", "array"),
                ("messages", "array"),
                ("warnings", "array"),
            ],
        }
    }
}

pub(super) static ROUTES: [Route; 12] = [
    Route {
        method: Method::GET,
        path: "/v1/status",
        role: Role::Monitor,
        command: "status",
        summary: "The nodes, the shards, the pools and any warnings",
        augment: Status::augment_args,
        parameters: &[],
        run: |_, config, path| Status::document(config, path),
        keys: &[
            ("flows", "integer"),
            ("shards", "integer"),
            ("shards_stalled", "integer"),
            ("shards_unprotected", "integer"),
            ("nodes", "array"),
            ("map", "array"),
            ("pools", "object"),
            ("warnings", "array"),
        ],
    },
    Route {
        method: Method::GET,
        path: "/v1/subscribers",
        role: Role::Support,
        command: "subscribers",
        summary: "The subscribers with the most flows, blocks or bytes",
        augment: Subscribers::augment_args,
        parameters: &["by", "limit"],
        run: |matches, config, _| Subscribers::from_arg_matches(matches)?.document(config),
        keys: &[("subscribers", "array"), ("shards_missing", "integer")],
    },
    Route {
        method: Method::GET,
        path: "/v1/subscriber",
        role: Role::Support,
        command: "subscriber",
        summary: "One subscriber's class, ports, limits and recent drops",
        augment: Subscriber::augment_args,
        parameters: &["address"],
        run: |matches, config, _| Subscriber::from_arg_matches(matches)?.document(config),
        keys: &[
            ("subscriber", "string"),
            ("class", "string"),
            ("pool", "string?"),
            ("flows", "integer"),
            ("flow_limit", "integer"),
            ("port_blocks", "array"),
            ("recent_drops", "array"),
        ],
    },
    Route {
        method: Method::GET,
        path: "/v1/flows",
        role: Role::Support,
        command: "flows",
        summary: "The flows that match: by default up to 1,000, and at most 20,000",
        augment: Flows::augment_args,
        parameters: &["subscriber", "external", "remote", "protocol", "resting", "limit"],
        run: |matches, config, _| Flows::from_arg_matches(matches)?.document(config),
        keys: &[("flows", "array"), ("more", "boolean"), ("shards_missing", "array")],
    },
    Route {
        method: Method::GET,
        path: "/v1/who",
        role: Role::Trace,
        command: "who",
        summary: "Who had an external address and port, or which ports a subscriber had",
        augment: Who::augment_args,
        parameters: &["external", "subscriber", "at", "until", "zone", "tolerance"],
        run: |matches, config, _| Who::from_arg_matches(matches)?.document(config),
        keys: &[
            ("answer", "string"),
            ("holders", "array"),
            ("possible_holders", "array"),
            ("gap", "object?"),
            ("nodes_not_searched", "array"),
        ],
    },
    Route {
        method: Method::GET,
        path: "/v1/policy",
        role: Role::Provision,
        command: "policy show",
        summary: "The policy in force, with its forwards, classes and exclusions",
        augment: std::convert::identity,
        parameters: &[],
        run: |_, config, _| Policy::document(config),
        keys: &[("version", "integer"), ("settings", "object"), ("origin", "object?")],
    },
    Route::edit::<AddForward>(
        Method::POST,
        "/v1/forwards",
        ["edit add-forward", "Add a port forward"],
        &["protocol", "external", "inside"],
    ),
    Route::edit::<RemoveForward>(
        Method::DELETE,
        "/v1/forwards",
        ["edit remove-forward", "Remove a port forward"],
        &["protocol", "external"],
    ),
    Route::edit::<Member<true>>(
        Method::POST,
        "/v1/members",
        ["edit add-member", "Put a subscriber into a class"],
        &["class", "subscriber"],
    ),
    Route::edit::<Member<false>>(
        Method::DELETE,
        "/v1/members",
        ["edit remove-member", "Take a subscriber out of a class"],
        &["class", "subscriber"],
    ),
    Route::edit::<Exclusion<true>>(
        Method::POST,
        "/v1/exclusions",
        ["edit add-exclusion", "Stop giving out an external address"],
        &["address"],
    ),
    Route::edit::<Exclusion<false>>(
        Method::DELETE,
        "/v1/exclusions",
        ["edit remove-exclusion", "Give out an excluded address again"],
        &["address"],
    ),
];
