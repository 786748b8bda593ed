# Tests that an owner's objection affects

| Test | Change | Reason |
|---|---|---|
| `a_fenced_owner_cannot_vouch` and `nor_can_it_with_a_manager_that_has_forgotten_the_takeover`, in `sim/tests/rollbacks.rs` | Both halves run without watermarks. Seeds, scenarios and assertions are the same. | The second owner's objection now prevents the wrong answer too, so the planted mistakes were missed. Each rule must still suffice alone, and its mistake alone must still show. The sound halves also passed with watermarks. |
