#include "media/codec/audio_encoder.hpp"

#include <fmt/core.h>

#include "media/codec/ladder.hpp"

namespace ridgecast::media {

AudioEncoder::AudioEncoder(std::function<void(Bytes)> on_packet)
    : on_packet_(std::move(on_packet)),
      encoder_(opus_encoder_create(kAudioSampleRate, kAudioChannelCount, OPUS_APPLICATION_AUDIO,
                                   nullptr),
               opus_encoder_destroy) {
  if (!encoder_) throw std::bad_alloc();
  opus_encoder_ctl(encoder_.get(), OPUS_SET_BITRATE(kAudioKbps * 1000));
  // An inverted intensity-stereo band cancels in a mono speaker.
  opus_encoder_ctl(encoder_.get(), OPUS_SET_PHASE_INVERSION_DISABLED(1));
  opus_encoder_ctl(encoder_.get(), OPUS_GET_LOOKAHEAD(&samples_to_discard_));
}

void AudioEncoder::encode_samples(std::span<const StereoSample> samples) {
  const auto discarded_count = std::min<std::size_t>(samples_to_discard_, samples.size());
  samples_to_discard_ -= discarded_count;
  for (const StereoSample& sample : samples.subspan(discarded_count)) {
    pending_values_.insert(pending_values_.end(), sample.begin(), sample.end());
    if (pending_values_.size() == kSamplesPerAudioPacket * kAudioChannelCount) encode_packet();
  }
}

void AudioEncoder::flush_samples() {
  // The codec's delay and the unfinished packet are each shorter than one packet.
  encode_samples(std::vector<StereoSample>(2 * kSamplesPerAudioPacket));
}

void AudioEncoder::encode_packet() {
  std::array<std::uint8_t, 1276> packet{};  // The largest Opus packet of one frame.
  const opus_int32 size = opus_encode(encoder_.get(), pending_values_.data(),
                                      kSamplesPerAudioPacket, packet.data(), packet.size());
  if (size < 0) throw std::runtime_error(fmt::format("libopus failed: {}", opus_strerror(size)));
  pending_values_.clear();
  on_packet_(Bytes(packet.begin(), packet.begin() + size));
}

}  // namespace ridgecast::media
