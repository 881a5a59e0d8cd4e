# H951: plain searches scan more cells, and more so on larger tables

**Found by** a model tester, at 5f7b4894. It is open, and no release has it.

**How it shows.** A table has 100 stations, a motion of rank 6 and 64 dimensions, and no glimpses. Both builds read the same index, and have about the same recall.

| Rows | Cells for a new vector, at 79f52bf0 | At 5f7b4894 |
|---|---|---|
| 1.5M | 419 | 570 |
| 4M | 475 | 1,179 |
| 8M, on another seed | 792 | 2,904 |
| 12M | 1,172 | 3,756 |

**Likely cause.** The long tail and the smaller allowed loss of [W870's fix](W870-glimpses-without-a-closer-look.md). That was not traced. The fix stays, since a wrong answer is worse.

**Test.** None.
