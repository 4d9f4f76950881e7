# security-hidden-fins-hold-places

## How it showed
A lead, from reading: whoever hides FINs between nodes can hold all 64 places for commands. It was reproduced in a unit test, and not on a lab.

## Cause
A connection that had shown the key kept its place for ten minutes of silence, whoever was waiting. And a question other than for the status kept one for as long as a worker hung, even after its client had gone.

## Fix
When a request finds no place, the connection that has waited longest for its client is ended, if that is half a second or more (`admin/server/places.rs`). Any question to a worker is given up after 5 s.

## Test
`admin::server::tests::clients_whose_fins_are_hidden_do_not_keep_their_places` and `survey::tests::a_question_to_a_hung_worker_is_given_up`, in `keel`. Each was seen to fail with its fix turned off.

## Cost
While all 64 places are taken, a command that is writing to a pager can lose its connection.

## Independent check
By reading: a peer's idle connection for the log can now be ended, and its owner then connects anew without blaming the node. The tests do not depend on speed. Nothing was found.
