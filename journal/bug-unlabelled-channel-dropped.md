# The fourth of six unlabelled channels was dropped

It was a known limit of 82b5ee6, and had no notice.

**Cause.** The resampler reads 6 to 8 unlabelled channels as 5.1, 6.1 or 7.1, and omits LFE.

**Fix.** That channel is mixed like the centre.

**Tests.** `test_the_fourth_of_six_unlabelled_channels_is_heard`.
