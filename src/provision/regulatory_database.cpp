#include "provision/regulatory_database.hpp"

#include "base/wire.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

// The format is that of Linux's net/wireless/reg.c.
constexpr std::uint32_t kDatabaseMagic = 0x52474442;
constexpr std::uint32_t kDatabaseVersion = 20;
constexpr std::uint8_t kUnsetRegion = 0, kEtsiRegion = 2;
/// A rule starts with its length, and a short one has no such field.
constexpr std::size_t kWmmPointerOffset = 18;
enum RuleFlag : std::uint8_t { no_ofdm = 1, no_outdoor = 2, dfs = 4, no_initiation = 8 };

/// 100 mW. This excludes Europe's 25 mW band for short-range devices, which cannot cover a cell.
constexpr int kMinPowerMbm = 2000;
/// The database omits many outdoor restrictions, such as Canada's on the weather radars' band and
/// Japan's on the lower band. So these bands are used only where they are known to be permitted.
constexpr WifiChannel kLowerBand{36, 160};
constexpr WifiChannel kWeatherRadarBand{120, 60};
constexpr std::string_view kLowerBandCountries[] = {"AS", "CA", "GU", "IN", "MP", "PR", "US", "VI"};
/// ETSI countries permit it too, after a 10-minute check that the database does not specify.
constexpr std::string_view kWeatherBandCountries[] = {"AS", "GU", "JP", "MP", "PR", "US", "VI"};
/// The first and last 20 MHz channel of each band.
constexpr std::pair<int, int> kChannelBands[] = {{36, 64}, {100, 144}, {149, 165}};
constexpr int k2GhzChannelNumbers[] = {1, 5, 6, 9, 11, 13};

struct RegulatoryRule {
  std::uint8_t flags;
  std::uint16_t max_power_mbm;
  std::int64_t start_khz;
  std::int64_t end_khz;
  std::int64_t max_width_khz;

  bool permits_outdoors(const WifiChannel& channel) const {
    return (flags & (no_ofdm | no_outdoor | no_initiation)) == 0 && max_power_mbm >= kMinPowerMbm &&
           start_khz <= 1000 * channel.get_start_mhz() && 1000 * channel.get_end_mhz() <= end_khz &&
           1000 * channel.width_mhz <= max_width_khz;
  }
};

struct RegulatoryDomain {
  std::uint8_t radar_region = 0;
  std::vector<RegulatoryRule> rules{};
  bool has_wmm_rule = false;
};

template <typename Integer>
Integer read_field(ByteSpan database, std::size_t offset) {
  if (offset + sizeof(Integer) > database.size()) {
    throw_invalid_input("the regulatory database is truncated at byte {}", database.size());
  }
  return ByteReader(database.subspan(offset)).read_integer<Integer>();
}

RegulatoryDomain find_domain(ByteSpan database, std::string_view country) {
  const auto read_u8 = std::bind_front(read_field<std::uint8_t>, database);
  const auto read_u16 = std::bind_front(read_field<std::uint16_t>, database);
  const auto read_u32 = std::bind_front(read_field<std::uint32_t>, database);
  const auto read_pointer = [&](std::size_t offset) { return std::size_t{4} * read_u16(offset); };
  if (read_u32(0) != kDatabaseMagic || read_u32(4) != kDatabaseVersion) {
    throw_invalid_input("the regulatory database is not a regulatory.db of version {}",
                        kDatabaseVersion);
  }
  for (std::size_t entry = 8; const std::size_t collection = read_pointer(entry + 2); entry += 4) {
    if (to_string_view(database.subspan(entry, 2)) != country) continue;
    RegulatoryDomain domain{read_u8(collection + 2)};
    const std::size_t rule_pointers = collection + (read_u8(collection) + 1) / 2 * 2;
    for (std::size_t index = 0; index < read_u8(collection + 1); ++index) {
      const std::size_t rule = read_pointer(rule_pointers + 2 * index);
      domain.rules.push_back({read_u8(rule + 1), read_u16(rule + 2), read_u32(rule + 4),
                              read_u32(rule + 8), read_u32(rule + 12)});
      domain.has_wmm_rule |=
          read_u8(rule) >= kWmmPointerOffset + 2 && read_pointer(rule + kWmmPointerOffset) != 0;
    }
    return domain;
  }
  throw_invalid_input(
      "country {:?} is not in the regulatory database; use an ISO 3166 code such as GB or US",
      country);
}

std::optional<LegalChannel> find_legal_channel(const RegulatoryDomain& domain,
                                               std::string_view country, WifiChannel channel) {
  const auto rule = std::ranges::find_if(domain.rules, [&](const RegulatoryRule& candidate) {
    return candidate.permits_outdoors(channel);
  });
  if (rule == domain.rules.end()) return std::nullopt;
  if (channel.overlaps(kLowerBand) && std::ranges::count(kLowerBandCountries, country) == 0)
    return std::nullopt;
  RadarCheck check = (rule->flags & dfs) != 0 ? RadarCheck::standard : RadarCheck::none;
  // Without a region, a driver does not know which pulses to look for.
  if (check != RadarCheck::none && domain.radar_region == kUnsetRegion) return std::nullopt;
  if (channel.overlaps(kWeatherRadarBand) &&
      std::ranges::count(kWeatherBandCountries, country) == 0) {
    if (domain.radar_region != kEtsiRegion || check == RadarCheck::none) return std::nullopt;
    check = RadarCheck::weather;
  }
  return LegalChannel{channel, check, rule->max_power_mbm / 100};
}

}  // namespace

std::vector<LegalChannel> list_outdoor_channels(ByteSpan database, std::string_view country) {
  const RegulatoryDomain domain = find_domain(database, country);
  std::vector<LegalChannel> channels;
  for (const int number : k2GhzChannelNumbers) {
    if (const auto legal = find_legal_channel(domain, country, {number}))
      channels.push_back(*legal);
  }
  for (const int width_mhz : {20, 40, 80}) {
    for (const auto& [first_number, last_number] : kChannelBands) {
      for (WifiChannel channel{first_number, width_mhz};
           channel.get_end_mhz() <= WifiChannel{last_number}.get_end_mhz();
           channel.number += width_mhz / 5) {
        // A scan fails on a channel that the radio lacks, so it is never the primary channel.
        if (channel == kChannel144) continue;
        if (const auto legal = find_legal_channel(domain, country, channel))
          channels.push_back(*legal);
      }
    }
  }
  return channels;
}

bool has_etsi_minimums(ByteSpan database, std::string_view country) {
  // The database has no other WMM rule, and omits this one for half of ETSI's radar region.
  const RegulatoryDomain domain = find_domain(database, country);
  return domain.has_wmm_rule || domain.radar_region == kEtsiRegion;
}

}  // namespace ridgecast::provision
