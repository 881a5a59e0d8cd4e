# W53: a key from CSV picked another row

**Found by** a model tester, as a lead from reading the clients.

**How it showed.** In a batch's CSV, the key `" sp"` searched by the row `"sp"`, in both clients, also in a file that lakepin had written.

**Cause.** The clients trimmed every cell, although they do not know its column's type.

**Twins.** The command changed `\r\n` inside a quoted key to `\n`. `""` picked the row whose key is null, and not the one with empty text. A row that held only `" "` was passed over.
A quoted name in the header was trimmed, and so named another column. A `.tsv` file of one column was split at commas, so `x,` picked `x`.

**Fix.** Cells go to the node as they are, and its cast ignores white space where the column is no string or binary. It now does so for booleans and UUIDs too, which DuckDB refuses, so that typed files keep working.
Both readers note which cells are quoted. `""` stands for empty text or null, since pandas writes a null so, and is refused if both rows exist.

**Not taken.** Matching a key with or without its spaces. That picks the wrong row whenever the right one has been deleted.

**Cost.** A text key that was typed with a stray space now picks no row, and is refused. So is `""` for a column that holds no text, which the command used to pass over if it stood alone.

**Test.** `test_a_csv_key_keeps_its_white_space` in `tests/client/test_keys.py`.
