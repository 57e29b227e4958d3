# A quota's refusal names another team's model

**Found by** an independent tester of the catalog (a model).

**Symptom.** Under a quota that spanned two teams, one team's refusal gave the other's model and, by subtraction, its size.

**Cause.** The error printed the quota's patterns and total. It is stored in the catalog, which doesn't know who will read it.

**Fix.** It names only the refused model and that model's bytes.

**Test.** `a_refusal_tells_nothing_of_the_quotas_other_models`.

**Cost.** A user must run `reshard quota` to see the limit.
