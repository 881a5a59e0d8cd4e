# B36: every `lakepin search` of 0.3.0 failed on new nodes

**Found by** a model tester, at the first step of the upgrade.

**How it showed.** Each search ended with "the answer is not lakepin's: unknown field `columns`".

**Cause.** The fixes of [W7](W7-schema-id-used-again.md), [W10](W10-changed-name-mapping.md) and [W14](W14-fusion-window-follows-page-size.md) added fields to `reading`.
One type parses it in requests and in answers, and it refused unknown fields in both.

**Fix.** A `reading` has the shape of 0.3.0 again. The two digests and the window are entries at the end of its `text`, with the field id -1. Any client that sends the reading back is thus protected, also the `--repeat` of 0.3.0.
The command now ignores unknown fields in an answer's reading. A node still refuses them in a request.

**Rejected.** New fields beside `reading` would look better. But every program that sends back only `reading`, as the documents have always said, would get the three wrong answers again.
Leaving the fields out for the old command's user agent would be code for one old program, which would also lose the protection.

**Cost.** A program that looks into `reading.text` meets entries that are no columns.

**Test.** The test that froze a reading for the clients of 0.3.0 has gone. What is left is `only_an_answer_may_have_unknown_fields` in `crates/query/src/api/reading.rs`.
