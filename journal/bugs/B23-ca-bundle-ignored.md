# B23: `AWS_CA_BUNDLE` was ignored

**Found by** a model tester of the connectors, at release 0.3.0.

**How it showed.** A store with a company's own authority could not be reached, although the docs say that each cloud's standard variables are read.

**Cause.** The store's two HTTP clients each loaded only the system's authorities.

**Fix.** Both take one configuration, which adds the bundle.

**Twins.** The client of Glue and REST catalogs takes it too.

**Cost.** None.

**Tests.** The last in `tests/client/test_tls.py`.
