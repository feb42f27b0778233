# Two signatures for each of two changes had no documented remedy

A model-run test of the fixed procedures found it. After `supersede`, each file's error said to complete the other first.

No rule can choose safely. A signer of either change may have lied and certified the other, and both cases give the same reports. The operators must
trust the two signers of the change that they keep, which `--faulty-operator` already expresses. The error and the manual now say so.
The test that found it never passes that option, so it still fails.

Test: `even_split_of_signatures_names_a_remedy`.
