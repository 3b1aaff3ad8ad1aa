#include "cell/cell_report.hpp"

#include <cmath>

#include "base/wire.hpp"

namespace ridgecast::cell {
namespace {

constexpr double kLoadUnit = 0.02;
constexpr Duration kAgeUnit = 100ms;
constexpr std::uint8_t kMaxByte = 255;
/// An entry with this age, which no station has, holds a RoamGap: the key, 7 bits of the gap, and
/// a zero in place of `is_admitted`.
constexpr std::uint8_t kRoamGapMarker = 0;
constexpr Duration kGapUnit = 50ms;
constexpr std::uint32_t kMaxGapUnitCount = 127;

std::uint8_t encode_load(double load) {
  return static_cast<std::uint8_t>(std::min<double>(std::round(load / kLoadUnit), kMaxByte));
}

}  // namespace

StationTag compute_station_tag(LinkAddress station) {
  // Fibonacci hashing, which every release and architecture computes alike.
  return StationTag((static_cast<std::uint64_t>(station) * 0x9e3779b97f4a7c15) >> 33);
}

RoamKey compute_roam_key(LinkAddress station) {
  return RoamKey{static_cast<std::uint32_t>(compute_station_tag(station)) >> 7};
}

Bytes encode_cell_report(const CellReport& report) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(report.access_point.address);
  writer.write_integer(report.access_point.channel_id);
  writer.write_integer(encode_load(report.load.current));
  writer.write_integer(encode_load(report.load.potential));
  writer.write_integer(encode_load(report.load.thinning_saving));
  writer.write_integer(encode_load(report.shared_load));
  for (const CellReport::Station& station : report.stations) {
    writer.write_integer(static_cast<std::uint32_t>(station.tag) << 1 |
                         (station.is_admitted ? 1U : 0U));
    writer.write_integer<std::uint8_t>(
        station.age ? std::min<std::int64_t>(*station.age / kAgeUnit + 1, kMaxByte) : kMaxByte);
  }
  for (const CellReport::RoamGap& entry : report.roam_gaps) {
    const auto unit_count = static_cast<std::uint32_t>(
        std::clamp<std::int64_t>((entry.gap + kGapUnit / 2) / kGapUnit, 0, kMaxGapUnitCount));
    writer.write_integer(static_cast<std::uint32_t>(entry.key) << 8 | unit_count << 1);
    writer.write_integer(kRoamGapMarker);
  }
  return bytes;
}

std::optional<CellReport> decode_cell_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  CellReport report{{reader.read_integer<LinkAddress>(), reader.read_integer<std::uint16_t>()},
                    {reader.read_integer<std::uint8_t>() * kLoadUnit,
                     reader.read_integer<std::uint8_t>() * kLoadUnit,
                     reader.read_integer<std::uint8_t>() * kLoadUnit}};
  report.shared_load = reader.read_integer<std::uint8_t>() * kLoadUnit;
  while (reader.has_more()) {
    const auto word = reader.read_integer<std::uint32_t>();
    const auto age = reader.read_integer<std::uint8_t>();
    if (age == kRoamGapMarker) {
      report.roam_gaps.push_back({RoamKey{word >> 8}, (word >> 1 & kMaxGapUnitCount) * kGapUnit});
      continue;
    }
    report.stations.push_back({StationTag{word >> 1}, (word & 1) != 0,
                               age == kMaxByte ? std::nullopt : std::optional(age * kAgeUnit)});
  }
  return reader.is_valid() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace ridgecast::cell
