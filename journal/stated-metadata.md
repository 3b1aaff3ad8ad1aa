# What an input states, and where

Surveys and video were misread with exit status 0, because the reader looked in only one of the several locations where a file can state a fact.

## Surveys

The rule is: apply what is unambiguous, refuse what would scale or mirror the site, and warn of what is left out or assumed.

- **EPSG codes.** PROJ would convert any of them, but its database is a large dependency for a module that the daemon links. Web Mercator is two lines, a table lists the common grids in
  metres, and any other code is refused.
- **Hemisphere columns** need both their values and their heading to say so. Values alone would mirror a site whose antennas all face `W`; that case gets a warning.
- **Unlabelled feet and Web Mercator** cannot be detected. They get a warning from their magnitude, and usually another because no pole is in range. Isolation is a warning and not an error,
  because real links can exceed the assumed 90 m.
- A latitude and longitude that are swapped in every row remain undetectable below 90 degrees.

## Video

- libavcodec 59 attaches an H.264 orientation message only to the picture that carries it, and never attaches an upright one. Clearing it at each key frame, as the standard says,
  failed on a file from ffmpeg's own `h264_metadata`: the decoder reported only the first of its messages. So a message that is seen once describes the whole stream.
- libavformat 59 ignores the pose of a rectangular Matroska projection, so we read that element ourselves.
- `avformat_find_stream_info` overwrites the container's ambisonic layout with the decoder's, so it and the field order are saved around the probe.
- libavcodec flags an HEVC picture as interlaced only if it is a single field. Two are woven and then deinterlaced. For interlaced HEVC that is coded as frames we read the profile's source flags ourselves. The picture timing message would also give the field order, but only after a parse of the whole SPS.
- libswresample rejects ambisonic, asymmetric and rear-only layouts, so these, and layouts with height or wide channels, get a matrix of our own.
- With Opus's phase inversion, about 15% of the windows between 5 and 11 kHz cancelled in mono, and now 0%. It is off in the input's decoder too.
