#include "provision/channel_plan.hpp"

#include <set>

#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

/// At one modulation, the rate of 802.11ac is proportional to this number.
int count_data_subcarriers(int width_mhz) {
  return width_mhz == 80 ? 234 : width_mhz == 40 ? 108 : 52;
}

std::vector<LegalChannel> list_free_channels(std::vector<LegalChannel> channels, int width_mhz,
                                             const std::vector<LegalChannel>& used_channels) {
  std::erase_if(channels, [&](const LegalChannel& channel) {
    return channel.is_2ghz() || channel.width_mhz != width_mhz ||
           std::ranges::any_of(used_channels, std::bind_front(&WifiChannel::overlaps, channel));
  });
  std::ranges::stable_sort(channels, {}, &LegalChannel::radar_check);
  return channels;
}

/// Returns `channels` with one set of disjoint channels at 2.4 GHz.
std::vector<LegalChannel> select_spectrum(std::vector<LegalChannel> channels, bool is_extended) {
  const auto count_2ghz = [&](int spacing) {
    return std::ranges::count_if(channels, [&](const LegalChannel& channel) {
      return channel.is_2ghz() && channel.number % spacing == 1;
    });
  };
  // 1, 5, 9 and 13, or else 1, 6 and 11, which phones from every country support.
  const int spacing = is_extended && count_2ghz(4) > count_2ghz(5) ? 4 : 5;
  std::erase_if(channels, [&](const LegalChannel& channel) {
    return channel.is_2ghz() ? channel.number % spacing != 1
                             : !is_extended && channel.overlaps(kChannel144);
  });
  return channels;
}

std::vector<LegalChannel> list_access_channels(const std::vector<LegalChannel>& channels,
                                               int width_mhz, std::vector<LegalChannel> backbone) {
  backbone.push_back({kChannel144});
  std::vector<LegalChannel> access_channels = list_free_channels(channels, width_mhz, backbone);
  std::ranges::copy_if(channels, std::back_inserter(access_channels), &WifiChannel::is_2ghz);
  return access_channels;
}

std::size_t count_5ghz_channels(const std::vector<LegalChannel>& channels, int width_mhz) {
  return std::ranges::count_if(channels, [&](const LegalChannel& channel) {
    return !channel.is_2ghz() && channel.width_mhz == width_mhz;
  });
}

/// Returns false if no channel is left for another backbone radio.
bool add_backbone_channel(const std::vector<LegalChannel>& channels, const ChannelRequest& request,
                          std::vector<LegalChannel>& backbone) {
  const std::vector<LegalChannel> candidates =
      list_free_channels(list_backbone_channels(channels), request.backbone_mhz, backbone);
  if (candidates.empty()) return false;
  // Radar on the backbone's channel disturbs the whole site, and a radio on the adjacent channel
  // of the same pole deafens a receiver.
  backbone.push_back(std::ranges::min(candidates, {}, [&](const LegalChannel& channel) {
    std::vector<LegalChannel> used_channels = backbone;
    used_channels.push_back(channel);
    return std::tuple(
        channel.radar_check,
        -std::ssize(list_access_channels(channels, request.access_mhz, used_channels)),
        std::abs(channel.get_center_mhz() - used_channels[0].get_center_mhz()) ==
            channel.width_mhz);
  }));
  return true;
}

/// Returns the index in `channels` of each pole's number, or nothing if one is not among them.
std::vector<std::optional<std::size_t>> find_fixed_channels(
    const std::vector<LegalChannel>& channels, const std::vector<SurveyedPole>& poles,
    const std::map<std::string, int>& numbers) {
  std::vector<std::optional<std::size_t>> indices(poles.size());
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    const auto number = numbers.find(poles[pole].label);
    if (number == numbers.end()) continue;
    const auto channel = std::ranges::find(channels, number->second, &WifiChannel::number);
    if (channel == channels.end()) return {};
    indices[pole] = channel - channels.begin();
  }
  return indices;
}

std::optional<ChannelPlan> build_plan(const std::vector<LegalChannel>& legal_channels,
                                      const std::vector<SurveyedPole>& poles,
                                      const ChannelRequest& request) {
  const auto channels = select_spectrum(legal_channels, request.uses_extended_spectrum);
  ChannelPlan plan;
  while (plan.backbone_channels.size() < request.backbone_count) {
    if (!add_backbone_channel(channels, request, plan.backbone_channels)) return std::nullopt;
  }
  plan.access_channels = list_access_channels(channels, request.access_mhz, plan.backbone_channels);
  const std::size_t assignable_count =
      count_5ghz_channels(plan.access_channels, request.access_mhz);
  if (assignable_count == 0) return std::nullopt;
  plan.assignment =
      assign_channels(list_positions(poles), assignable_count,
                      find_fixed_channels(plan.access_channels, poles, request.access_numbers));
  return plan;
}

/// Extends the spectrum of `request` if only that keeps its `access_numbers`.
std::optional<ChannelPlan> build_keeping_plan(const std::vector<LegalChannel>& channels,
                                              const std::vector<SurveyedPole>& poles,
                                              ChannelRequest request) {
  const auto keeps_channels = [&](const std::optional<ChannelPlan>& plan) {
    return plan &&
           !find_fixed_channels(plan->access_channels, poles, request.access_numbers).empty();
  };
  std::optional<ChannelPlan> plan = build_plan(channels, poles, request);
  if (request.access_numbers.empty() || keeps_channels(plan)) return plan;
  request.uses_extended_spectrum = true;
  std::optional<ChannelPlan> extended_plan = build_plan(channels, poles, request);
  return keeps_channels(extended_plan) ? extended_plan : plan;
}

/// Wide access channels are chosen only if the cells of each are disjoint, and none waits for 10
/// minutes. But a narrower backbone costs more than some sharing does (journal/joining-wifi.md).
bool does_plan_fit(const ChannelPlan& plan, const ChannelRequest& request) {
  if (request.access_mhz != 0 || plan.access_channels[0].width_mhz == 20)
    return 2 * plan.count_sharing_poles() < plan.assignment.size();
  // With fewer, a pole that is added later, or that detects radar, has no channel to take.
  constexpr std::size_t kMinWideChannelCount = 2;
  return count_5ghz_channels(plan.access_channels, plan.access_channels[0].width_mhz) >=
             kMinWideChannelCount &&
         plan.count_sharing_poles(2 * kCellRadiusMetres) == 0 &&
         std::ranges::none_of(plan.assignment, [&](const AssignedChannel& assigned) {
           return plan.access_channels[assigned.channel_index].radar_check == RadarCheck::weather;
         });
}

std::vector<int> list_widths(int requested_mhz, std::vector<int> default_widths) {
  return requested_mhz == 0 ? std::move(default_widths) : std::vector{requested_mhz};
}

}  // namespace

std::vector<LegalChannel> list_backbone_channels(std::vector<LegalChannel> channels) {
  // A pole that restarts must not be off the mesh for 10 minutes.
  std::erase_if(channels, [](const LegalChannel& channel) {
    return channel.is_2ghz() || channel.radar_check == RadarCheck::weather;
  });
  return channels;
}

std::vector<LegalChannel> ChannelPlan::list_active_access_channels() const {
  std::vector<LegalChannel> channels;
  for (std::size_t index = 0; index < access_channels.size(); ++index) {
    if (!access_channels[index].is_2ghz() ||
        std::ranges::count(assignment, index, &AssignedChannel::channel_index) > 0) {
      channels.push_back(access_channels[index]);
    }
  }
  return channels;
}

std::size_t ChannelPlan::count_sharing_poles(double range_m) const {
  std::set<std::size_t> poles;
  for (std::size_t pole = 0; pole < assignment.size(); ++pole) {
    if (assignment[pole].reuse_distance_m < range_m)
      poles.insert({pole, assignment[pole].nearest_user});
  }
  return poles.size();
}

int ChannelPlan::get_backbone_mbps() const {
  return 400 * count_data_subcarriers(backbone_channels[0].width_mhz) / count_data_subcarriers(80);
}

int get_access_mbps(const WifiChannel& channel) {
  return 150 * count_data_subcarriers(channel.width_mhz) / count_data_subcarriers(40);
}

std::vector<ChannelPlan> list_channel_plans(const std::vector<LegalChannel>& channels,
                                            const std::vector<SurveyedPole>& poles,
                                            const ChannelRequest& request) {
  std::vector<ChannelPlan> plans;
  for (const int backbone_mhz : list_widths(request.backbone_mhz, {80, 40, 20})) {
    for (const int access_mhz : list_widths(request.access_mhz, {40, 20})) {
      ChannelRequest widths_request = request;
      widths_request.backbone_mhz = backbone_mhz;
      widths_request.access_mhz = access_mhz;
      auto plan = build_keeping_plan(channels, poles, widths_request);
      if (plan) plans.push_back(std::move(*plan));
    }
  }
  if (plans.empty()) {
    throw_invalid_input(
        "the channel plan does not fit: the country's {} usable outdoor channels of 20 MHz at 5 "
        "GHz cannot hold {} and an access channel of the required widths; try a narrower "
        "--backbone-width",
        count_5ghz_channels(channels, 20),
        request.backbone_count == 1 ? "a backbone channel" : "two backbone channels");
  }
  return plans;
}

ChannelPlan plan_channels(const std::vector<LegalChannel>& channels,
                          const std::vector<SurveyedPole>& poles, const ChannelRequest& request) {
  const std::vector<ChannelPlan> plans = list_channel_plans(channels, poles, request);
  for (const ChannelPlan& plan : plans) {
    if (does_plan_fit(plan, request)) return plan;
  }
  const ChannelPlan& plan = plans.back();
  // The channels of installed poles, or of a simulated plan, stand however dense the poles are.
  if (plans.size() == 1 &&
      std::ranges::any_of(find_fixed_channels(plan.access_channels, poles, request.access_numbers),
                          &std::optional<std::size_t>::has_value)) {
    return plan;
  }
  const auto closest =
      std::ranges::min_element(plan.assignment, {}, &AssignedChannel::reuse_distance_m);
  if (std::isinf(closest->reuse_distance_m)) return plan;
  throw_invalid_input(
      "the channel plan does not fit: a backbone of {} MHz leaves {} access channels of {} MHz, so "
      "{} of {} poles would interfere with another; {:?} and {:?} would share one {:.0f} m apart. "
      "--crowd plans such a site by simulation",
      plan.backbone_channels[0].width_mhz,
      count_5ghz_channels(plan.access_channels, plan.access_channels[0].width_mhz),
      plan.access_channels[0].width_mhz, plan.count_sharing_poles(), poles.size(),
      poles[closest->nearest_user].label, poles[closest - plan.assignment.begin()].label,
      closest->reuse_distance_m);
}

}  // namespace ridgecast::provision
