# A large batch that only one peer held was never fetched

Found by a model-run review of `qcx recover`.

**Cause.** A batch over 16 MiB was decoded only after a second peer had sent one of its size, which limits what a faulty peer can make a node allocate.

**Fix.** Once another peer has answered that it lacks the batch, one record suffices if it decodes into at most eight times its size.

**Cost.** While a peer lacks a batch, a faulty one can cause an allocation of eight times what it sends.

**Test.** `large_batch_of_one_peer_is_stored_if_another_lacks_it`.
