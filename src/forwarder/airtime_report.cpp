#include "forwarder/airtime_report.hpp"

#include "base/wire.hpp"
#include "link/magnitude.hpp"

namespace ridgecast {
namespace {

constexpr double kUnitsPerChannel = 10000;

}  // namespace

Bytes encode_airtime_report(const AirtimeReport& report) {
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const double airtime : {report.load.airtime, report.load.base_airtime})
    writer.write_integer(static_cast<std::uint16_t>(std::min(airtime * kUnitsPerChannel, 65535.0)));
  for (const double value : {report.load.viewer_count, report.price})
    writer.write_integer(encode_magnitude(value));
  writer.write_integer(static_cast<std::uint8_t>(report.has_transfer_backlog));
  return bytes;
}

std::optional<AirtimeReport> decode_airtime_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto read_magnitude = [&] { return decode_magnitude(reader.read_integer<std::uint8_t>()); };
  const auto read_airtime = [&] { return reader.read_integer<std::uint16_t>() / kUnitsPerChannel; };
  const AirtimeReport report{{read_airtime(), read_airtime(), read_magnitude()},
                             read_magnitude(),
                             reader.read_integer<std::uint8_t>() != 0};
  if (!reader.is_complete()) return std::nullopt;
  return report;
}

}  // namespace ridgecast
