# daemon-io-thread-hides-overload

## How it showed

An overloaded node with `node.io_cpus` refused no new flow and gave no warning. Live flows lost a quarter of their packets.

## Cause

The worker knew only how full the ring from its I/O thread was. A thread that is busy sending leaves that empty, however full the socket is, and one round with no backlog starts the 100 ms again.

## Fix

After each turn at reading, the I/O thread publishes whether it left input in the socket, and since when (`keel/src/wire/read_ahead.rs`). The round counts that as a backlog even if its read brought nothing.

## Test

Both were seen to fail without the fix:
- `the_worker_is_told_of_a_backlog_that_its_io_thread_has_left_in_the_socket` in `keel`
- `a_backlog_on_the_wire_is_an_overload_even_if_rounds_get_none_of_it` in `keel-worker`

The first case says mended: live flows lost 2.3%, 14,479 packets of new flows were refused, and `keel status` warned. The machine was busy, and the node carried only 114,000 packets/s.

## Cost

One shared word, written for each turn and read for each read. No format changed. A node with an I/O thread now refuses new flows in overload, as one without does.

## Independent check

Reading found no way for the published backlog to outlive the real one. The first case says mended: live flows lost 3.8%, 46,079 packets of new flows were refused, and `keel status` warned. An earlier run did not overload the node, and showed nothing.

`packets_from_the_wire_keep_their_age_and_order` had failed once, and its message was not kept. It did not fail again in about 480 runs on a busy machine. It assumed that a datagram on loopback is in its socket when the send returns, and that is not so:
beside a routing loop on the same CPU, 144 of 52,605 came late, by up to 29 ms. That is the likely cause, but is not proved. The rig now waits for each delivery (`deliver`), and no assertion changed.
The test fails, before and after, if other traffic overflows the kernel's queue for its CPU.
