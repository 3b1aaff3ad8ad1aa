# Still AVIF, GIF and ICO images were published as clips

A model that tested the clients at 82b5ee6 found it. They gave clips of up to 1 s.

**Cause.** Images were recognised by the demuxer's name, and these formats can be animated.

**Fix.** They are refused if they have one picture, and ICO always.

Raw Motion JPEG is refused, and the message says why: it has no frame rate, and a photograph can hold several JPEG pictures too.

**Tests.** `tests/cases/publishing/still_image_is_published.py`.
