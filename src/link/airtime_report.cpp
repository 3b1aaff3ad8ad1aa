#include "link/airtime_report.hpp"

#include "base/wire.hpp"
#include "link/magnitude.hpp"

namespace ridgecast {
namespace {

constexpr double kUnitsPerChannel = 10000;
constexpr Duration kPauseUnit = 10ms;

}  // namespace

Bytes encode_airtime_report(const AirtimeReport& report) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(encode_magnitude(report.price));
  writer.write_integer(encode_magnitude(report.viewer_count));
  writer.write_integer<std::uint16_t>(
      std::lround((1 + std::clamp(report.airtime_change, -1.0, 1.0)) * kUnitsPerChannel));
  writer.write_integer<std::uint8_t>(std::clamp<Duration::rep>(report.pause / kPauseUnit, 0, 255));
  writer.write_integer<std::uint8_t>(std::lround(100 * report.busy_ratio));
  writer.write_integer(encode_magnitude(100 * report.base_airtime));
  writer.write_integer<std::uint8_t>(report.transfer_sender_count);
  writer.write_integer(report.congested_channel_id);
  if (report.is_congestion_severe || !report.relayed_channel_ids.empty())
    writer.write_integer<std::uint8_t>(report.is_congestion_severe ? 1 : 0);
  for (const std::uint16_t channel_id : report.relayed_channel_ids)
    writer.write_integer(channel_id);
  return bytes;
}

std::optional<AirtimeReport> decode_airtime_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  AirtimeReport report{decode_magnitude(reader.read_integer<std::uint8_t>()),
                       decode_magnitude(reader.read_integer<std::uint8_t>()),
                       reader.read_integer<std::uint16_t>() / kUnitsPerChannel - 1,
                       reader.read_integer<std::uint8_t>() * kPauseUnit,
                       reader.read_integer<std::uint8_t>() / 100.0,
                       decode_magnitude(reader.read_integer<std::uint8_t>()) / 100,
                       reader.read_integer<std::uint8_t>(),
                       reader.read_integer<std::uint16_t>()};
  report.is_congestion_severe = reader.has_more() && reader.read_integer<std::uint8_t>() != 0;
  while (reader.has_more())
    report.relayed_channel_ids.push_back(reader.read_integer<std::uint16_t>());
  if (!reader.is_complete()) return std::nullopt;
  return report;
}

}  // namespace ridgecast
