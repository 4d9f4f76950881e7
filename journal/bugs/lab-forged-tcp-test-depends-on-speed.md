# lab-forged-tcp-test-depends-on-speed

## How it showed
`forged_tcp::window_checks_are_as_strict_after_a_takeover_as_before` failed once on a very busy machine, and its message was lost. So it is not known which of these it was. Each was provoked.

## Cause
None of them is a wrong verdict of Keel's.
1. **The test needs a window of over 90,000 bytes, and left that to Linux.** The window that a buffer of 128 KB gives seems to depend on how many segments arrive together at first, and Linux enlarges the buffer only if data comes fast.
   Runs that passed had from 92,160 bytes up. With nodes paused for 400 ms at the first data, and 50 ms between exchanges, it failed twice in two, with 81,920 and 87,040.
2. **It asked `keel flows` for the owner only once.** With all nodes paused for 2.5 s just then, that command gave up, as it should.
3. **The lab did not settle in 63 s**, once, with six labs and a compiler on four CPUs. The logs had nodes and routers missing each other many times a second. That can befall any lab test, and nothing was changed for it.

By reading, it could also have killed the owner just after a failover that a stall had caused, while that had the only copy. Five pauses of 300 ms before the kill did not show it.

## Fix
The client's buffer begins at 512 KB, and ends at 6 MB, so that the forgery 16 MB behind cannot come into the window either. The test waits for the owner's name, and for two copies, before the kill.
Its forgeries, its control and its limits are unchanged. A larger window makes it no easier: a tracker that doubled it would now be caught, which the margin of 256 KB used to hide.

## Test
With the same pauses it passed four times in four, with windows of 326,912 bytes or more.

## Cost
None.

## Independent check
**The new test is stricter.** With a tracker that doubles each window, the old one passed and the new one failed. The setting is written inside the lab's namespace, and the added waits send nothing on the flow. It passed five times in five on a busy machine.
