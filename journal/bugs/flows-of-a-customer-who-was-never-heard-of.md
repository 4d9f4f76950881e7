# The flows of a customer who was never heard of stay open

Found by a test of the built program with lost and reordered RADIUS messages, and by a review. None was released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| B's Start is lost, and its Stop is lost or comes after C's Start. B's flows reach C | The record said that the address had no customer, so nothing was looked at. The random test excused this case | A dated first message ends what has been silent since before its session, and so does a late Stop of another account | `flows_from_before_a_session_end_though_their_customer_was_never_heard_of`, and `in_any_order_…` without its excuse |
| After one stamp from the future, no later Stop ends anything | Every later session seemed to be an earlier one | Such a stamp is ignored | `a_stamp_from_the_future_holds_up_no_later_session` |
| Without `Event-Timestamp`, an account was proved 0.16 s into the next one's session | `Acct-Delay-Time` is rounded down | The last second is not proved | `an_account_is_proved_only_between_two_of_its_messages` |

A Start with no date at all still ends nothing here. It may be a late one, of the customer whose idle flows these are.

The same review found that a collector got this hour's files over and over after the calendar was set back. Its cursor's first hour only rose, and offsets before that were dropped. The test is `a_cursor_follows_a_calendar_that_is_set_back`.
