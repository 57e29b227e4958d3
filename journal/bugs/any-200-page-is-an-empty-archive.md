# A gateway's page passes for an empty archive

**Found by** an independent tester of outside software (a model).

**Symptom.** A gateway answered one listing with a maintenance page and status 200. `job resume` started from scratch, and step 1 replaced step 5,000 as the archive's newest version.

**Cause.** `object_store` gives every field of a listing a default, and reads neither the root's name nor `IsTruncated`.

**Fix.** The transport passes a listing on only if it is a `ListBucketResult` that is the last page or names the next. Anything else is a failed request, which is repeated.

**Test.** `a_page_is_a_listing_that_ends_or_says_where_it_goes_on` and `nothing_is_absent_on_a_gateways_word`.

**Cost.** Each page is parsed twice.
