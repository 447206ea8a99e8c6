# The pass that makes the feeds

[The manual](../../docs/design/scale.md#feeds) says how it works.
