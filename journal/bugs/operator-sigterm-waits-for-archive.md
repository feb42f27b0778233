# A node waited 30 s for its archive after SIGTERM

Found by a model-run test of the operator's tools. The S3 endpoint did not answer an upload.

**Cause.** The node joined the archive thread, whose request could not be cancelled.

**Fix.** The thread's requests and pauses end with one cancellation token. Removing the parts of the upload may take 1 s.

**Test.** `qcx-archive`: `cancellation_ends_a_request_without_an_answer`.
