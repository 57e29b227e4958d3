# Any 404 makes an archived version lost

**Found by** an independent tester of the archive (a model).

**Symptom.** With all files of an archived version gone, the endpoint answered `NoSuchBucket`, or a gateway's 404. Readers were told that the version was lost. It read well once the bucket was back.

**Cause.** Every 404 became `NotFound`, which the archive takes for a missing object. `head` and `delete` made the same mistake.

**Fix.** Only `NoSuchKey` and `NoSuchUpload` give `NotFound`. A missing bucket is a wrong argument, and any other 404 is repeated. The answer to a HEAD has no code, so a GET confirms it.

**Test.** `nothing_is_absent_on_a_gateways_word`.

**Cost.** One more request to learn that an object is absent. An import from a bucket that doesn't exist exits with 2, and no longer with 3.
