# B103: nodes seemed to copy too little from their peers (a fault of the tests)

**Found by** `test_the_index_leaves_the_store_once_and_a_lost_zone_leaves_a_copy_of_it`, in which six new nodes never took 70% of `index_bytes` from each other. `test_a_new_node_is_ready_only_with_its_share_which_its_peers_give_it` sometimes missed its 40%.

**Cause.** Both tests measured against `index_bytes`, which also counts files that no node copies. That figure grew by a quarter after bfd5146d, while the copies stayed the same. In a trace of six nodes, each segment that was looked at left the store once, and its second copy came from a peer.

| Bytes | bfd5146d | 188989c8 |
|---|---|---|
| `index_bytes` | 5,297,351 | 6,673,703 |
| A lone node reads from the store | 4,321,049 | 4,378,513 |
| Six nodes read from peers | 4,133,966 | 4,134,023 |
| Six nodes read from the store | 4,535,362 | 4,878,498 |
| A new node among three reads from peers | 2.63 to 2.99 million | 2.63 to 2.83 million |

So a whole second copy was 62% of `index_bytes`, and a new node's share lay on either side of 40%, depending on its placement.

**Fix.** The product is unchanged. The tests now measure against what a lone new node reads. Their shares rose, so that every bound is at least as strict in bytes as at bfd5146d. The expected failure is gone, and the check of a lost zone runs again.

| Bound, in millions of bytes | At bfd5146d | Now |
|---|---|---|
| Six nodes from peers, at least | 3.71 | 3.72 |
| Six nodes from the store, at most | 7.95 | 6.57 |
| A new node from peers, at least | 2.12 | 2.19 |
| A new node from the store, at most | 2.12 | 1.75 |

A model that had not written the change found these bounds as strict as before. It also found two others that the growth had loosened: what a node reads while others leave, and the size of a small disk. Both now go by the same figure, at their earlier sizes in bytes.
The growth of `index_bytes` on this small table has not been traced.
