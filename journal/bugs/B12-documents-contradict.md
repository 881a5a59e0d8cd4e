# B12: the documents contradicted each other

**Found by** a model that listed the promises of release 0.3.0.

**Cause.** A figure or a rule stood in two pages, and only one was kept up to date.

**Fix.** Where two pages differed in a figure, both now have the code's, or one links to the other. Where they differed in a promise, the stronger one stands.

| Subject | Outcome |
|---|---|
| Memory for request bodies | 256 MiB |
| The bound on freshness | Nodes refuse after 55 s, and the rest of 60 s is for the query |
| Python's errors | Every code has its class in the manual |
| A cursor's 70 s and the hold's 130 s | Both hold, and the manual says how they relate |
| The share of hedged reads | A fifth |
| Exit code 6 | It has both meanings |
| What `index drop` leaves | Two tiny files, at any address of the catalog |
| A version is served only under tags | The promise stands. B2 is the open bug that breaks it |
| A clone cannot harm the original | The promise stands. L11 is the open bug that breaks it |
| Tasks take at most `--memory` | The promise stands. H17 is the open bug that breaks it |

**Cost.** None.

**Tests.** None: no behaviour changed. The three open bugs each have a test that is expected to fail.
