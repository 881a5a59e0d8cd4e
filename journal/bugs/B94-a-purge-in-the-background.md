# B94: A purge in the background ends a process under a limit on addresses

Under `ulimit -v` or `ulimit -d`, a process could abort for lack of memory although it had freed enough. The test command showed it on two cores, in about one run of three.

When the system refuses addresses, the allocator gives back all freed pages and tries once more. But jemalloc skips an arena that another thread is purging.
`strace` showed its background thread still unmapping pages while the second try was refused.

Under such a limit there are now no background threads, and our own purges wait for each other. A purge that jemalloc starts by itself in an ordinary thread is still not waited for.

The test is `addresses_that_are_no_longer_used_do_not_count_against_a_limit` in `crates/lakepin/tests/allocator.rs`, which is unchanged.
