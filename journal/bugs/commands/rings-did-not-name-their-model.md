# Rings did not name their model

Found by an independent tester, a model: `page`, entry 4, which has steps but no script.

**How it showed.** Two models' rings of one name looked like one model's reload, and a search for a model found nothing.

**Cause.** A ring was named by its generation alone.

**Fix.** With several models, a ring's problems, card and moves name the model, and the search covers it.

**Tests.** `test_a_broken_ring_s_problem_names_its_model_when_there_are_two`, and in a browser
`test_with_two_models_a_ring_shows_its_model_and_is_found_by_it`.

**Cost.** None.
