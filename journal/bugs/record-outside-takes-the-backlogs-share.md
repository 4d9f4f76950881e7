# With a log, the outside got a share of the backlog's room

- **Found by** an independent record of clients' traffic.
- **How it showed.** With `flows.max` at 20,000, `log.backlog` at 5,000 and 16,000 flows of subscribers, the outside opened 2,019 where its share was 1,000. None of 400 further flows of subscribers then opened.
- **Cause.** [An earlier fix](packets-flow-events-take-the-tables-reserve.md) kept subscribers to `flows.max`, but the outside's share was still of the whole table's vacancies.
- **Fix.** That share, the room for waiting SYNs, the reclaiming of overdue flows from outside and `keel explain` all go by what is left of `flows.max`. So does the simulator's judge of the share, which counts the records itself.
- **Test.** `flow_log::the_outside_gets_no_share_of_the_backlogs_room`.
- **Cost.** A subtraction for each flow that the outside opens.
