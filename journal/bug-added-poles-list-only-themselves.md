# Poles that a partial survey added took themselves for the whole site

Found by a model that tested custody at c82df68.

**Symptom.** Three new poles that started before their link to the others gave a complete archive without the others' clip.

**Cause.** Their `pole-ids` had only the poles whose directories that run wrote.

**Fix.** It has the provisioned poles that the survey omits too.

**Test.** `fleet/added_poles_list_only_themselves`.
