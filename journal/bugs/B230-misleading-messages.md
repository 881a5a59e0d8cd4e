# B230: messages that misled

**Found by** a model that tried release 0.5.0 as a new user.

| Given | It said | Now |
|---|---|---|
| `action[1] > 0` | To add a filter column, after which it was still refused | That only a map takes brackets |
| `force - goal > 1` | That a date needs quotes | That only for numbers with dashes or slashes |
| A list of lists as a vector column | That it "is list, but" must be a list | Its whole type |
| An example's time with a digit too many | `20666667e-7` | The number as it was written |
| A searched table's column within a subquery | That the table has no such column | That a subquery cannot name it |
| 101 examples, or any other wrong field | A line and a column of JSON that a client wrote | Only the field |
| `s3://` as an export's file | That a local folder `s3:` is missing | The command writes there, and Python says that it cannot |

**Cause.** Most of these gave the advice for the likeliest mistake without looking whether it was that one.

**Twins.** `--repeat` also reads from a store now, since `mine` has always written there. `search` and `mine` share that code.

**Tests.** `tests/test_misleading_messages.py`, and `test_both_commands_write_and_repeat_in_the_store` in `tests/client/test_mining_again.py`.
