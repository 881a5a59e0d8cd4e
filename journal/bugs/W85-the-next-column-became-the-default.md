# W85: removing the default column sent clients to another

**Found by** a model tester.

**How it showed.** After `index alter --remove top`, unchanged clients searched the wrist camera with the top camera's vectors. Only the operator was told. A drop of the column from the table did the same and told nobody, and so it was for text.

**Cause.** The default was whichever column came first among those that were left.

**Fix.** It is the definition's first column, or the one that has taken its name in the table, and nothing else. The definition notes when an alter has removed that one, until `--vector` or `--text` lists the columns anew.
Each root records the outcome, so a node needs no definition, and a kept snapshot keeps its own default.

| Option | Why it lost |
|---|---|
| Refuse the alter | It does nothing about a drop from the table |
| A default only while there is one column | Adding a column would break clients, and swapping the only one would still move them |
| A flag that names the default | `--vector` and `--text` already say which column is first, and the recipe for a new model uses them so |

**Tests.** `tests/changes/test_default_columns.py`. Five earlier tests expected the move to the next column, and now expect the refusal or name their column.
