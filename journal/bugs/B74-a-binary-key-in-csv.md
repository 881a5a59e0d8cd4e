# B74: the shell's own CSV is no batch by a binary key

**Found by** a model tester of the clients.

**How it showed.** `--batch` with `--batch-key` of a binary column said that each example picks no row.

**Cause.** CSV output held Base64, and a batch's cell is compared as quoted text, which stands for its own bytes.

**Fix.** CSV output now writes a binary value as a filter reads it, with `\xFB` for a byte that is not plain ASCII. DuckDB casts the same text to a `BLOB`.
To read Base64 instead would have needed the column's type in both clients, and raw keys such as `abcd` are valid Base64 too. With both readings, a raw key that no row has could pick another row.

**Cost.** A program that decodes such a cell as Base64 has to change. Random bytes take about twice the room of Base64.

**Test.** `test_a_binary_key_comes_back_from_csv` in `tests/client/test_keys.py`.
