# A cancellation by mistyped criteria made a second resource

**Found by** an independent check of the bridges' fixes (F08).

**How it showed.** The identifier's plus was not escaped in the URL. The PUT got 201, and the order stayed active.

**Cause.** Only a POST's criteria were compared with the resource's identifiers.

**Fix.** A PUT whose criteria name none of its identifiers creates nothing. An unescaped plus shows in the request's own bytes, and gets 400. Any other miss gets 503, since a later resource could match. Refusing them all would stop an update that changes an identifier.

**Cost.** An update that changes an identifier's blank to a plus must go by the resource's id.

**Test.** `TestAnUpdateByMistypedCriteriaCreatesNothing`.
