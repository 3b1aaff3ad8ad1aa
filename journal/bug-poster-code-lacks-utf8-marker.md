# The poster's code for the network "Café" was misread

A model that tested the pages at 82b5ee6 found it with `zbarimg`.

**Cause.** With no ECI marker, a reader guesses the encoding.

**Fix.** Text that is not ASCII gets the marker for UTF-8. `uqr` cannot write one, so the page uses Nayuki's generator.

**Test.** `tests/e2e/test_poster.py`.
