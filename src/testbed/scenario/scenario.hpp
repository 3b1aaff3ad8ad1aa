#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "runtime/failure.hpp"
#include "survey/survey.hpp"
#include "testbed/scenario/geometry.hpp"

/// Throughout the testbed, a point in time is a Duration since the start of the run.
namespace ridgecast::testbed {

/// A time after the end of every run, to which durations can be added without overflow.
inline constexpr Duration kNever = std::chrono::hours(1'000'000);

inline constexpr Duration kSegmentLength = 2s;
inline constexpr std::size_t kMaxMediaLayerCount = 4;

struct Interval {
  Duration start{};
  Duration end{};

  Duration get_length() const { return end - start; }
  bool contains(Duration time) const { return start <= time && time < end; }
  bool overlaps(Interval other) const { return start <= other.end && other.start < end; }
};
BOOST_DESCRIBE_STRUCT(Interval, (), (start, end))

struct LossSettings {
  double min = 0.05;
  double max = 0.40;
  Duration drift = 30s;
  Duration burst = 20ms;
};
BOOST_DESCRIBE_STRUCT(LossSettings, (), (min, max, drift, burst))

/// A set of defaults. `field` is ordinary phones and provisioned poles; `lab` is an ideal access
/// network.
BOOST_DEFINE_ENUM_CLASS(Profile, field, lab)
/// Whether a phone exchanges frames with every radio in range, or only with its own pole.
BOOST_DEFINE_ENUM_CLASS(PhoneLinks, direct, pole)
BOOST_DEFINE_ENUM_CLASS(ClientType, node, browser)

/// Rule 15: up to `distance_m`, a phone and its pole use `factor` times the unicast rate.
struct RateStep {
  double distance_m = 0;
  double factor = 1;
};
BOOST_DESCRIBE_STRUCT(RateStep, (), (distance_m, factor))

/// The initializers are the `lab` profile's.
struct RadioSettings {
  double range_m = 90;
  double interference_range_m = 130;
  double broadcast_mbps = 54;
  double unicast_mbps = 400;
  std::size_t aggregation_frames = 64;
  unsigned retry_limit = 7;
  std::size_t queue_frames = 256;
  std::size_t mtu = 1500;
  Duration delay = 1ms;
  LossSettings loss;
  /// Payload bytes above which a unicast transmission starts with RTS/CTS; 0 means never. Phones
  /// never use it.
  std::size_t rts_threshold = 0;
  bool has_access_categories = false;
  bool has_transmit_status = true;

  // Backbone radio only.
  /// Rule 14: the share of the poles that have a monitor interface.
  double capture_ratio = 0;
  /// The probability that such a pole misses a whole aggregate.
  double capture_miss = 0.1;

  // Access radio only.
  std::vector<RateStep> rate_steps;  ///< By ascending distance.
  Duration dtim{};
  std::size_t dtim_frames = 128;  ///< Broadcasts released at one beacon.
  std::size_t max_stations = 0;   ///< 0 means any number.
  PhoneLinks phone_links = PhoneLinks::direct;
  Duration beacon_loss{};
  Duration retune = 200ms;
  /// Rule 13; it has no effect unless `dtim` is also above 0.
  Duration doze{};
  double obey_ratio = 0.8;
  /// hostapd's ap_max_inactivity, as `provision` sets it.
  Duration inactivity = 60s;
  /// Rule 16: the EDCA parameters are those that `provision` writes for an ETSI country.
  bool has_etsi_minimums = false;
};
BOOST_DESCRIBE_STRUCT(RadioSettings, (),
                      (range_m, interference_range_m, broadcast_mbps, unicast_mbps,
                       aggregation_frames, retry_limit, queue_frames, mtu, delay, loss,
                       rts_threshold, has_access_categories, has_transmit_status, dtim, dtim_frames,
                       max_stations, phone_links, beacon_loss, retune, doze, obey_ratio, inactivity,
                       capture_ratio, capture_miss, rate_steps, has_etsi_minimums))

struct UplinkSettings {
  Position position;
  double mbps = 10;
  Duration delay = 40ms;
};
BOOST_DESCRIBE_STRUCT(UplinkSettings, (), (position, mbps, delay))

/// One pole's power supply and consumption.
struct PowerSettings {
  double panel_w = 0;
  double battery_wh = 0;  ///< Usable capacity.
  double idle_w = 0;
  double transmit_w = 0;  ///< Added by each radio while it transmits.
  /// The hours at `panel_w` that give one day's yield, after losses.
  double sun_hours = 3;
  double night_hours = 12;
  /// For how long each day has the scenario's load. These hours fall in the night first.
  double load_hours = 12;
  unsigned night_count = 3;
  /// The consumption with the radios off, and for how long each night poles take turns to sleep.
  std::optional<double> sleep_w{};
  std::optional<double> sleep_hours{};
};
BOOST_DESCRIBE_STRUCT(PowerSettings, (),
                      (panel_w, battery_wh, idle_w, transmit_w, sun_hours, night_hours, load_hours,
                       night_count, sleep_w, sleep_hours))

/// The keys of a scenario that apply to the whole site.
struct SiteSettings {
  std::string name;  ///< The file name without its extension.
  std::uint64_t seed = 1;
  Duration duration = 120s;
  Profile profile = Profile::lab;
  std::uint64_t relay_cache_bytes = std::uint64_t{256} << 20;
  std::uint64_t relay_custody_bytes = std::uint64_t{32768} << 20;
  std::uint64_t phone_cache_bytes = std::uint64_t{64} << 20;
  std::size_t pending_limit = 4096;
  /// A simulated pole's CPU, in percent of the reference core; 0 is unlimited.
  double relay_cpu_percent = 0;
  /// See NodeConfig::has_adaptive_delay.
  bool has_adaptive_delay = true;
  std::vector<std::uint32_t> layer_kbps{300, 450, 750, 1500};
  /// `cdn` only: element N is the single-layer rate that looks as good as layers 0 to N. It has as
  /// many elements as `layer_kbps`.
  std::vector<std::uint32_t> rendition_kbps{255, 465, 1160, 2430};
  /// The rate of a thinned base layer; at most `layer_kbps[0]`.
  std::uint32_t thinned_kbps = 200;
  /// Cameras also sign each segment in this many parts. Parts can lower the delay by up to 1.5 s,
  /// but are off because no forwarder carries them yet; see journal/signed-parts.md.
  unsigned part_count = 1;
  double size_jitter = 0.15;
  RadioSettings backbone;
  /// Equal to `backbone` if `access_channel_count` is 0.
  RadioSettings access{
      .range_m = 50, .interference_range_m = 70, .unicast_mbps = 150, .aggregation_frames = 32};
  unsigned access_channel_count = 12;
  /// The first this many access channels are at 2.4 GHz, and have twice the interference range.
  unsigned access_2ghz_channel_count = 0;
  /// Their unicast rate; 0 means that of `access`.
  double access_2ghz_unicast_mbps = 0;
  /// 1 or 2; 1 if `access_channel_count` is 0.
  unsigned backbone_channel_count = 1;
  std::optional<UplinkSettings> uplink;
  std::optional<PowerSettings> power;

  /// Channel 0 is the first backbone channel. The access channels follow, then the second one.
  bool is_backbone_channel(unsigned channel) const {
    return channel == 0 || channel > access_channel_count;
  }
  unsigned get_channel_count() const { return backbone_channel_count + access_channel_count; }
  RadioSettings get_radio(unsigned channel) const {
    if (is_backbone_channel(channel)) return backbone;
    RadioSettings radio = access;
    if (channel > access_2ghz_channel_count) return radio;
    radio.interference_range_m *= 2;
    if (access_2ghz_unicast_mbps > 0) radio.unicast_mbps = access_2ghz_unicast_mbps;
    return radio;
  }
};
BOOST_DESCRIBE_STRUCT(SiteSettings, (),
                      (name, seed, duration, profile, relay_cache_bytes, relay_custody_bytes,
                       phone_cache_bytes, pending_limit, layer_kbps, rendition_kbps, thinned_kbps,
                       part_count, size_jitter, backbone, access, access_channel_count,
                       access_2ghz_channel_count, access_2ghz_unicast_mbps, backbone_channel_count,
                       uplink, power))

struct PoleGrid {
  unsigned columns = 20;
  unsigned rows = 20;
  double spacing_m = 50;
  double jitter_m = 10;
};

struct ListedPole {
  std::string label;
  Position position;
};

BOOST_DEFINE_ENUM_CLASS(EncoderPreset, standard, light)

struct VideoInput {
  std::string path;
  EncoderPreset preset = EncoderPreset::standard;

  auto operator<=>(const VideoInput&) const = default;
};
BOOST_DESCRIBE_STRUCT(VideoInput, (), (path, preset))

/// A [[cameras]] or [[clips]] table.
struct ContentSource {
  std::string name;
  bool is_live = false;
  std::optional<Position> position;  ///< Absent: at `pole`, or else off site.
  std::optional<std::size_t> pole;
  std::string title;
  std::optional<VideoInput> input;  ///< Absent: seeded bytes.
  Duration publish_at = 15s;
  Duration length = 20s;
  std::uint64_t version = 1;
  unsigned count = 1;
  Duration interval{};

  /// Returns `name`, or "`name`/`index`" if `count` is above 1.
  std::string get_item_name(unsigned index) const;
};

struct Migration {
  Duration start{};
  Circle area;
};

struct AudienceGroup {
  std::string name;
  std::size_t count = 0;
  bool is_offsite = false;
  std::optional<Circle> area;
  double speed_mps = 0;
  std::optional<Migration> move_to;
  std::vector<std::string> watch;
  std::optional<ClientType> client;  ///< Absent: Scenario::default_client, if on site.
  double zipf = 1;
  Interval start_range{20s, 30s};
  std::optional<Interval> watch_range;
};

BOOST_DEFINE_ENUM_CLASS(FaultAction, kill, wipe, pause, partition, loss, jam, corrupt, flood, skew)
/// `uplink` is the off-site relay.
BOOST_DEFINE_ENUM_CLASS(DeviceRole, relay, phone, publisher, uplink)

inline bool is_power_loss(FaultAction action) {
  return action == FaultAction::kill || action == FaultAction::wipe;
}
inline bool is_outage(FaultAction action) {
  return is_power_loss(action) || action == FaultAction::pause;
}

/// These faults stop for the custody audit.
inline bool is_interference(FaultAction action) {
  return action == FaultAction::jam || action == FaultAction::corrupt;
}

struct FaultTarget {
  DeviceRole role = DeviceRole::relay;
  bool is_offsite = false;
  std::optional<Circle> area;
  std::optional<std::string> audience;
  std::optional<std::string> content;
  std::optional<double> fraction;
  std::optional<std::size_t> count;
  std::vector<std::size_t> poles;  ///< Indices; empty means any.
};

struct FaultSettings {
  FaultAction action = FaultAction::kill;
  Interval period{0s, kNever};
  double rate = 0;
  Duration clock_offset{};
  /// If not empty, the targets are selected when the fault starts.
  std::string custodians_of;
  unsigned spare_count = 1;
};
BOOST_DESCRIBE_STRUCT(FaultSettings, (),
                      (action, period, rate, clock_offset, custodians_of, spare_count))

struct Fault : FaultSettings {
  FaultTarget target;
};

/// A safety announcement to the whole site.
struct ScheduledAnnouncement {
  Duration signed_at{};
  std::size_t pole = 0;  ///< The index of the pole that gets it from the operator.
  std::string text;
};

struct Scenario {
  SiteSettings settings;
  PoleGrid grid;
  std::vector<ListedPole> poles;       ///< If not empty, replaces `grid`.
  std::vector<ContentSource> sources;  ///< In file order.
  std::vector<AudienceGroup> audience;
  std::vector<Fault> faults;
  std::vector<ScheduledAnnouncement> announcements;
  ClientType default_client = ClientType::node;
  /// Each pole's access channel, from 1; empty unless the surveyor's file has a `channel` column.
  std::vector<std::uint16_t> pole_channels;
  std::optional<Survey> survey;  ///< The source of `poles`, if they come from a surveyor's file.
};

/// The command-line options that change how a scenario file is read.
struct ScenarioOverrides {
  /// Replaces the file's `profile`.
  std::optional<Profile> profile;
  /// For the groups that omit `client`. Absent: the profile's, which is the commands' default.
  std::optional<ClientType> client = ClientType::node;
  /// Only the first `max_layer_count` layers or renditions are published.
  std::size_t max_layer_count = kMaxMediaLayerCount;
};

/// `path` names the file in errors and is the base of relative paths. Throws Failure.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path = "scenario.toml",
                        const ScenarioOverrides& overrides = {});
Scenario load_scenario(const std::filesystem::path& path, const ScenarioOverrides& overrides = {});

/// Returns true if `pattern` is `name`, a prefix of its components, or a prefix followed by "*".
bool matches_pattern(std::string_view pattern, std::string_view name);

}  // namespace ridgecast::testbed
