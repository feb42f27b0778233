# A relisted pair with a lowercase letter lost its feeds

**Found** by a model-run test of the clients. After a new listing of kPEPE-USD, open feeds stayed silent, and the repetition of an executed order was denied.

**Cause.** `list-pair` uppercased the name. The engine ignores letter case, but the SDK, the gateway and the command line compared some names exactly.

**Fix.** A new listing keeps its predecessor's spelling, and those comparisons ignore case, for venues that already have both spellings.

**Cost.** None.

**Test.** "a pair keeps its spelling and its outcomes when it is listed again" in `pair_names.test.js`. No test lists both spellings.
