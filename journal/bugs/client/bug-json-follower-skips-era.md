# A JSON follower passed over the first entries of a new era

**How it showed.** By reading: a caller that asks `ReadPage` from its last `next` could not tell that a restore had given those positions to other entries.

**Cause.** Nothing in a page of decoded entries named the era.

**Fix.** Each page has `era` and `era_from`, and [the guide](../../../docs/use/api.md) says where to go on from.

**Test.** `TestAJSONPageSaysWhereANewEraBegan` in `cmd/kestrel`.

**Cost.** Two fields in `ReadResponse`. Like decoded entries they are a node's word, and the follower must compare them.

`era_from` has since been removed: [the caller carries a hash](../../design/the-caller-carries-a-hash.md).
