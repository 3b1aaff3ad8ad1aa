#include "testbed/footage/footage.hpp"

#include "media/codec/transcoder.hpp"

namespace ridgecast::testbed {
namespace {

/// A longer video is looped after this time, which bounds the memory of its publishers.
constexpr Duration kMaxLoopLength = 180s;

/// Returns options that give a whole number of segments.
media::TranscodeOptions create_options(const VideoInput& input, const SiteSettings& settings) {
  constexpr std::array kPresets{media::kStandardPreset, media::kLightPreset};
  media::TranscodeOptions options{.input = media::resolve_input(input.path),
                                  .preset = kPresets.at(static_cast<std::size_t>(input.preset))};
  std::ranges::copy(settings.layer_kbps, options.preset.layer_kbps.begin());
  options.preset.thinned_kbps = settings.thinned_kbps;
  Duration length = std::min(settings.duration, kMaxLoopLength);
  const Duration input_length = media::Transcoder(options).get_expected_duration();
  if (input_length > 0s) length = std::min(length, input_length);
  options.is_looped = true;
  options.max_duration =
      std::max(kSegmentLength, (length + kSegmentLength / 2) / kSegmentLength * kSegmentLength);
  return options;
}

}  // namespace

void encode_footage(SitePlan& plan,
                    const std::function<void(const std::string&, double, double)>& on_progress) {
  for (const PlannedPublication& publication : plan.publications) {
    if (!publication.input || plan.footage.contains(*publication.input)) continue;
    const media::TranscodeOptions options = create_options(*publication.input, plan.settings);
    media::Transcoder transcoder(options);
    Footage& footage = plan.footage[*publication.input];
    while (std::optional<media::EncodedSegment> segment = transcoder.read_segment()) {
      segment->payloads.resize(plan.settings.layer_kbps.size());
      footage.segments.push_back(std::move(segment->payloads));
      on_progress(publication.input->path, footage.segments.size(),
                  to_seconds(*options.max_duration) / to_seconds(kSegmentLength));
    }
    footage.media_parameters = media::encode_media_parameters(transcoder.get_parameters());
  }
}

}  // namespace ridgecast::testbed
