# S33: a mask was missed, and ended the guard on a table's files

**Found by** a model tester.

**How it showed.** A new mask was ignored through 90 s of 304s. A copy of a masked table was served to another team. Cursors went on for as long as the catalog answered 403 for their table.

**Cause.** An ETag need not cover restrictions. The reply for a masked table was discarded with its location. A refusal counted as an outage of the catalog.

**Fix.** An ETag is relied on for 5 s. After that the table is loaded without its history, which shows its restrictions and keys. Discovery learns a restricted table's folders by a load that is used for nothing else. A node stops serving a table when the catalog has refused three reads in a row.

**Cost.** On a catalog with ETags, one reply in 5 s for each watched table has a body. A catalog that refuses a node by mistake for some seconds costs it that table's mounts, and a few of its queries get 403.

**Tests.** `test_nodes_stop_serving_a_table_while_it_is_restricted`, now with ETags, `test_a_masked_tables_files_stay_closed` and `test_no_cursor_outlasts_the_right_to_load_its_table`.
