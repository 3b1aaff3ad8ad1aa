#include "night/schedule.hpp"

#include "base/wire.hpp"

namespace ridgecast::night {
namespace {

constexpr std::uint8_t kScheduleVersion = 1;

}  // namespace

std::optional<Period> Schedule::find_turn(Duration time) const {
  for (const Period& night : nights) {
    if (time < night.start || time >= night.end) continue;
    const Duration start = time - (time - night.start) % turn_length;
    return Period{start, std::min(start + turn_length, night.end)};
  }
  return std::nullopt;
}

Bytes encode_schedule(const Schedule& schedule) {
  Bytes bytes{kScheduleVersion};
  ByteWriter writer(bytes);
  const auto write_seconds = [&](Duration time) { writer.write_integer<std::uint32_t>(time / 1s); };
  write_seconds(schedule.signed_at);
  write_seconds(schedule.turn_length);
  writer.write_integer(schedule.range_m);
  for (const Period& night : schedule.nights) {
    write_seconds(night.start);
    write_seconds(night.end);
  }
  return bytes;
}

std::optional<Schedule> decode_schedule(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<std::uint8_t>() != kScheduleVersion) return std::nullopt;
  const auto read_seconds = [&]() -> Duration { return 1s * reader.read_integer<std::uint32_t>(); };
  Schedule schedule{read_seconds(), read_seconds(), reader.read_integer<std::uint16_t>()};
  while (reader.has_more() && schedule.nights.size() < kMaxNightCount)
    schedule.nights.push_back({read_seconds(), read_seconds()});
  if (!reader.is_complete() || schedule.turn_length < kMinTurnLength ||
      schedule.turn_length > kMaxTurnLength || schedule.range_m == 0)
    return std::nullopt;
  return schedule;
}

}  // namespace ridgecast::night
