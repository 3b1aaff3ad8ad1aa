#include "planner/planner.hpp"

#include <fmt/format.h>

#include <set>

#include "planner/access_model.hpp"

namespace ridgecast::planner {
namespace {

using provision::ChannelPlan;
using testbed::SitePlan;

/// A suggestion must gain more than two seeds differ by, or reach the target.
constexpr double kMinSuggestedGain = 0.01;
/// A plan that passes by less than this may fail on another seed, so other widths are tried too.
constexpr double kSeedMargin = 0.005;
/// The base-layer airtime at which sessions begin to fail: 1 Mbit/s of link rate carries this many.
constexpr double kBaseKbpsPerMbps = 320;
constexpr std::size_t kFirstAddedPoleCount = 5;
constexpr double kClusterSizeMetres = 8;

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "ridgecast-plan-XXXXXX";
    if (mkdtemp(name.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), name);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    remove_all(path_, ignored_error);
  }
  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

/// Averages the viewers' positions over the second half of the run.
std::vector<ViewerCluster> list_viewer_clusters(const SitePlan& plan) {
  constexpr std::array kSampleRatios{0.5, 0.75, 1.0};
  std::map<std::pair<double, double>, double> counts;
  for (const testbed::PlannedNode& node : plan.nodes) {
    if (node.role != testbed::DeviceRole::phone || node.is_offsite) continue;
    for (const double ratio : kSampleRatios) {
      const auto [x, y] =
          node.get_position(from_seconds(ratio * to_seconds(plan.settings.duration)));
      counts[{std::round(x / kClusterSizeMetres), std::round(y / kClusterSizeMetres)}] +=
          1.0 / kSampleRatios.size();
    }
  }
  std::vector<ViewerCluster> clusters;
  clusters.reserve(counts.size());
  for (const auto& [cell, count] : counts)
    clusters.push_back(
        {{cell.first * kClusterSizeMetres, cell.second * kClusterSizeMetres}, count});
  return clusters;
}

void add_pole(SurveyPoint position, Design& design) {
  std::vector<std::string>& labels = design.plan.settings.numbered_labels;
  std::string label;
  for (int number = 1; label.empty() || std::ranges::count(labels, label) > 0; ++number)
    label = fmt::format("added-{}", number);
  labels.push_back(label);
  design.plan.poles.push_back({label, position});
  design.inputs.survey.poles.push_back({label, position});
}

/// A plan of channels, and the model that has assigned them.
struct Candidate {
  Design design;
  AccessModel model;
};

/// Copies the model's new poles and its channels to the design.
Design complete_design(const Candidate& candidate) {
  Design design = candidate.design;
  const std::vector<SurveyPoint>& positions = candidate.model.get_poles();
  while (design.plan.poles.size() < positions.size())
    add_pole(positions[design.plan.poles.size()], design);
  const std::vector<std::size_t>& indices = candidate.model.get_channels();
  ChannelPlan channels = design.plan.channels;
  channels.assignment =
      assign_channels(positions, channels.access_channels.size(),
                      std::vector<std::optional<std::size_t>>(indices.begin(), indices.end()));
  provision::apply_channels(std::move(channels), design.plan);
  return design;
}

class Planner {
 public:
  Planner(const Design& site, const PlannerOptions& options)
      : site_(site), options_(options), request_(get_channel_request(site.plan.settings)) {
    const SitePlan plan = build_trial_plan(list_designs(site)[0], directory_.get_path());
    settings_ = plan.settings;
    clusters_ = list_viewer_clusters(plan);
  }

  PlannerResult plan_site() {
    simulate_widths();
    result_.chosen_index = best_index_;
    if (options_.max_added_pole_count > 0) {
      add_poles_for_coverage();
      add_backbone_radio();
      add_poles_for_capacity();
    }
    if (best_index_ != result_.chosen_index) result_.suggested_index = best_index_;
    return std::move(result_);
  }

 private:
  const Trial& get_best_trial() const { return result_.trials[best_index_]; }
  bool has_reached_target() const {
    return !result_.trials.empty() && get_best_trial().good_session_ratio >= kTargetGoodRatio;
  }
  std::size_t count_addable_poles(const Design& design) const {
    return site_.plan.poles.size() + options_.max_added_pole_count - design.plan.poles.size();
  }

  /// Returns true if `design` is the new best, for which it must gain over `min_gain`.
  bool simulate_design(const Design& design, double min_gain) {
    testbed::RunOptions run{.output_directory = directory_.get_path(),
                            .is_audit_enabled = false,
                            .thread_count = options_.thread_count};
    run.on_progress = [&](Duration time) {
      options_.on_progress(
          design, to_seconds(std::min(time, settings_.duration)) / to_seconds(settings_.duration));
    };
    const double ratio = result_.trials.emplace_back(run_trial(design, run)).good_session_ratio;
    if (ratio <= get_best_trial().good_session_ratio + (ratio < kTargetGoodRatio ? min_gain : 0))
      return false;
    best_index_ = result_.trials.size() - 1;
    return true;
  }

  /// Returns `design` with each pair of widths, widest backbone first.
  std::vector<Design> list_designs(const Design& design) const {
    provision::ChannelRequest request = request_;
    request.backbone_count = get_channel_request(design.plan.settings).backbone_count;
    std::vector<Design> designs;
    for (ChannelPlan& channels :
         list_channel_plans(design.plan.outdoor_channels, design.plan.poles, request)) {
      provision::apply_channels(std::move(channels), designs.emplace_back(design).plan);
    }
    return designs;
  }

  /// Chooses the channels of `design`, which has its widths, for its present poles.
  Candidate create_candidate(const Design& design) const {
    const ChannelPlan& channels = design.plan.channels;
    const AccessLimits limits{
        channels.access_channels.size(),
        kBaseKbpsPerMbps * channels.get_access_mbps() / settings_.layer_kbps[0],
        settings_.access.range_m, settings_.access.interference_range_m,
        static_cast<std::size_t>(
            std::ranges::count_if(channels.access_channels, &WifiChannel::is_2ghz))};
    return {design, {list_positions(design.plan.poles), clusters_, limits}};
  }

  /// A wider backbone gives a better picture, so the first that clears the target wins.
  void simulate_widths() {
    for (const Design& design : list_designs(site_)) {
      // If half the backbone's width has not helped, a quarter will not.
      if (!result_.trials.empty() &&
          4 * design.plan.settings.backbone_width_mhz <=
              get_best_trial().design.plan.settings.backbone_width_mhz &&
          result_.trials.back().good_session_ratio + kMinSuggestedGain <
              get_best_trial().good_session_ratio) {
        return;
      }
      simulate_design(complete_design(create_candidate(design)), 0);
      if (get_best_trial().good_session_ratio >= kTargetGoodRatio + kSeedMargin) return;
    }
  }

  void add_poles_for_coverage() {
    while (!has_reached_target() && count_addable_poles(get_best_trial().design) > 0) {
      const auto& suggestions = get_best_trial().advice.next_pole;
      if (suggestions.empty() || suggestions[0].benefit != testbed::PoleBenefit::coverage) return;
      Design design = get_best_trial().design;
      const SurveyPoint nearest =
          std::ranges::find(design.plan.poles, suggestions[0].nearest_pole, &SurveyedPole::label)
              ->position;
      add_pole({nearest.x + suggestions[0].offset.x, nearest.y + suggestions[0].offset.y}, design);
      if (!simulate_design(complete_design(create_candidate(design)), 0)) return;
    }
  }

  void add_backbone_radio() {
    Design design = get_best_trial().design;
    provision::WifiSettings& settings = design.plan.settings;
    if (has_reached_target() || !settings.second_backbone_radio.empty() ||
        get_best_trial().advice.bad_session_causes.other_count == 0) {
      return;
    }
    settings.second_backbone_radio = "phy2";
    std::vector<Design> designs;
    try {
      designs = list_designs(design);
    } catch (const Failure&) {
      return;  // The country has no room for two backbone channels.
    }
    const auto wider =
        std::ranges::find(designs, settings.access_width_mhz,
                          [](const Design& item) { return item.plan.settings.access_width_mhz; });
    if (wider != designs.end() &&
        2 * wider->plan.channels.get_backbone_mbps() > design.plan.channels.get_backbone_mbps()) {
      simulate_design(complete_design(create_candidate(*wider)), kMinSuggestedGain);
    }
  }

  /// Each pole also loads the backbone, so their number doubles only while the simulation improves.
  void add_poles_for_capacity() {
    if (has_reached_target() || get_best_trial().advice.bad_session_causes.full_access_count == 0)
      return;
    const Design base = get_best_trial().design;
    Candidate candidate = create_candidate(base);
    candidate.model.calibrate_capacity(get_best_trial().good_session_ratio);
    std::size_t added_count = 0;
    double previous_ratio = get_best_trial().good_session_ratio;
    for (std::size_t limit = kFirstAddedPoleCount; !has_reached_target(); limit *= 2) {
      const std::size_t previous_count = added_count;
      while (added_count < std::min(limit, count_addable_poles(base)) &&
             candidate.model.add_best_pole())
        ++added_count;
      if (added_count == previous_count) return;
      simulate_design(complete_design(candidate), kMinSuggestedGain);
      const double ratio = result_.trials.back().good_session_ratio;
      if (ratio <= std::exchange(previous_ratio, ratio)) return;
    }
  }

  const Design& site_;
  const PlannerOptions& options_;
  provision::ChannelRequest request_;
  TemporaryDirectory directory_;
  testbed::SiteSettings settings_;
  std::vector<ViewerCluster> clusters_;
  PlannerResult result_;
  std::size_t best_index_ = 0;
};

}  // namespace

PlannerResult plan_for_crowd(const Design& site, const PlannerOptions& options) {
  return Planner(site, options).plan_site();
}

}  // namespace ridgecast::planner
