# no_route

## How it showed

A node whose inside `routes` left out the subscribers passed `keel check-config`, started, and delivered nothing to them from its shards. Nothing warned.

## Cause

Nothing compared the routes with `subscribers.prefixes`.

## Fix

`config/routes.rs` does, and names the setting, its value, the prefix and the remedy.

- A file is refused when it is read, so by `keel check-config` too.
- A starting node checks again with the cluster's policy, which may have more prefixes than its file.
- Each node registers its inside routes, and `keel apply` refuses a new prefix that one of them lacks, and names the node.
- A node can register just after `keel apply` has looked. If one is ever given such a policy, it hands over its shards like a node without routers, and `keel status` says why. No test makes that race.

## Test

Two more mistakes in `keel/tests/check_config.rs`, `routes_may_cover_a_prefix_between_them`, and `router_links::no_node_is_left_without_a_route_to_a_subscriber` in the lab, which was seen to fail with the earlier node. The first case says mended: the file is refused.

`settings::wire::a_second_router_gets_its_routes_and_the_configured_bfd` used such a file, and expected a subscriber to be cut off. It now has prefixes that match its routes, and expects that host to be dropped as no subscriber.
It still sees `drop_no_route` on the outside. The checker's episode `routes_leave_out_subscribers` now restarts the node only if `keel check-config` does not refuse the file for this reason.

## Cost

A registration has one more field. A node that is down, and lacks the route, keeps a prefix from being added until it is restarted or forgotten.

## Independent check

The first case still says mended. `a_second_router_gets_its_routes_and_the_configured_bfd` pinned the bug, and is as strict in all else. `check_config` only gained mistakes. No new attack was run.
