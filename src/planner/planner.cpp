#include "planner/planner.hpp"

#include <fmt/format.h>

#include <limits>

#include "planner/access_search.hpp"

namespace ridgecast::planner {
namespace {

using provision::ChannelPlan;
using testbed::SitePlan;

/// A suggestion must gain more than two seeds differ by, or reach the target.
constexpr double kMinSuggestedGain = 0.01;
/// A plan that passes by less than this may fail on another seed, so other plans are tried too.
constexpr double kSeedMargin = 0.005;
/// A full access channel carries base layers at this share of its link rate, in series with
/// overheads that would limit an infinitely fast link to `kOverheadLimitMbps`.
constexpr double kPayloadRatio = 0.63;
constexpr double kOverheadLimitMbps = 189;
/// Plans whose bad counts in the model differ by less than this factor are rated as equal.
constexpr double kEqualRatingFactor = 1.03;
/// An overloaded plan is not simulated if a simulated one, with as wide a backbone, is rated this
/// much better.
constexpr double kDominatedRatingFactor = 1.2;
/// Each viewer that does not fit makes about this many sessions bad.
constexpr double kBadSessionsPerExcessViewer = 2;
/// The number of added poles doubles, until it grows by this many.
constexpr std::size_t kMaxPoleStepCount = 4;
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

  double estimate_bad_count() const { return model.estimate_bad_count(); }
  bool does_crowd_fit() const { return model.estimate_overload_ratio() < 1 - kTargetGoodRatio; }
};

/// Copies the model's new poles and its channels to the design.
Design complete_design(const Candidate& candidate) {
  Design design = candidate.design;
  const std::vector<SurveyPoint>& positions = candidate.model.get_poles();
  while (design.plan.poles.size() < positions.size())
    add_pole(positions[design.plan.poles.size()], design);
  provision::ChannelRequest request = get_channel_request(design.plan.settings);
  for (std::size_t pole = 0; pole < positions.size(); ++pole) {
    request.access_numbers[design.plan.poles[pole].label] =
        design.plan.channels.access_channels[candidate.model.get_channels()[pole]].number;
  }
  // As a later run of `provision` derives the plan from these numbers.
  apply_channels(plan_channels(design.plan.outdoor_channels, design.plan.poles, request),
                 design.plan);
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
  bool has_cleared_target() const {
    return get_best_trial().good_session_ratio >= kTargetGoodRatio + kSeedMargin;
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
  Candidate create_candidate(Design design, bool uses_extended_spectrum) const {
    provision::ChannelRequest request = get_channel_request(design.plan.settings);
    request.access_numbers.clear();
    request.uses_extended_spectrum = uses_extended_spectrum;
    apply_channels(list_channel_plans(design.plan.outdoor_channels, design.plan.poles, request)[0],
                   design.plan);
    AccessLimits limits{{}, settings_.access.range_m, settings_.access.interference_range_m};
    for (const provision::LegalChannel& channel : design.plan.channels.access_channels) {
      const double mbps =
          1 / (1 / (kPayloadRatio * get_access_mbps(channel)) + 1 / kOverheadLimitMbps);
      limits.channels.push_back({1000 * mbps / settings_.layer_kbps[0], channel.is_2ghz()});
    }
    AccessModel model = choose_channels(list_positions(design.plan.poles), clusters_, limits);
    return {std::move(design), std::move(model)};
  }

  /// Fewer devices support the extended spectrum, so it must be clearly better.
  Candidate create_candidate(const Design& design) const {
    Candidate standard = create_candidate(design, /*uses_extended_spectrum=*/false);
    Candidate extended = create_candidate(design, /*uses_extended_spectrum=*/true);
    return kEqualRatingFactor * extended.estimate_bad_count() < standard.estimate_bad_count()
               ? extended
               : standard;
  }

  /// Returns a candidate for each access width beside that backbone, the best rated first.
  std::vector<Candidate> list_candidates(const Design& design, int backbone_width_mhz,
                                         bool requires_extended_spectrum) const {
    std::vector<Candidate> candidates;
    for (const Design& variant : list_designs(design)) {
      if (variant.plan.settings.backbone_width_mhz == backbone_width_mhz)
        candidates.push_back(requires_extended_spectrum
                                 ? create_candidate(variant, /*uses_extended_spectrum=*/true)
                                 : create_candidate(variant));
    }
    std::ranges::stable_sort(candidates, {}, &Candidate::estimate_bad_count);
    return candidates;
  }

  /// A wider backbone gives a better picture, so the first that clears the target wins.
  void simulate_widths() {
    double min_bad_count = std::numeric_limits<double>::infinity();
    for (const int width_mhz : {80, 40, 20}) {
      // If half the backbone's width has not helped, a quarter will not.
      if (!result_.trials.empty() &&
          4 * width_mhz <= get_best_trial().design.plan.settings.backbone_width_mhz &&
          result_.trials.back().good_session_ratio + kMinSuggestedGain <
              get_best_trial().good_session_ratio) {
        return;
      }
      for (const Candidate& candidate :
           list_candidates(site_, width_mhz, /*requires_extended_spectrum=*/false)) {
        if (!candidate.does_crowd_fit() &&
            candidate.estimate_bad_count() > kDominatedRatingFactor * min_bad_count)
          continue;
        min_bad_count = std::min(min_bad_count, candidate.estimate_bad_count());
        simulate_design(complete_design(candidate), 0);
        if (has_cleared_target()) return;
      }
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

  /// Lowers the capacity in `candidates`, by half at most, until the first explains `trial`.
  static void calibrate_capacity(const Trial& trial, std::vector<Candidate>& candidates) {
    constexpr double kStepFactor = 0.95;
    constexpr int kMaxStepCount = 13;
    const testbed::BadSessionCauses& causes = trial.advice.bad_session_causes;
    const double overload_ratio =
        (1 - trial.good_session_ratio) * causes.full_access_count /
        (causes.full_access_count + causes.no_path_count + causes.other_count) /
        kBadSessionsPerExcessViewer;
    for (int step = 0;
         step < kMaxStepCount && candidates[0].model.estimate_overload_ratio() < overload_ratio;
         ++step) {
      for (Candidate& candidate : candidates) {
        candidate.model.scale_capacity(kStepFactor);
        candidate.model.balance_viewers(/*step_count=*/10);
      }
    }
  }

  /// Each pole also loads the backbone, so the widest backbone is tried too.
  void add_poles_for_capacity() {
    if (has_reached_target() || get_best_trial().advice.bad_session_causes.full_access_count == 0)
      return;
    const Trial base = get_best_trial();
    const int width_mhz = base.design.plan.settings.backbone_width_mhz;
    const int max_width_mhz = list_designs(base.design)[0].plan.settings.backbone_width_mhz;
    simulate_added_poles(base, width_mhz);
    if (!has_reached_target() && max_width_mhz > width_mhz)
      simulate_added_poles(base, max_width_mhz);
  }

  /// Adds poles to the design of `trial` while the simulation improves. More poles can favour
  /// another access width.
  void simulate_added_poles(const Trial& trial, int backbone_width_mhz) {
    const Design& base = trial.design;
    // Added poles need channels for which the present ones may have no use.
    std::vector<Candidate> candidates =
        list_candidates(base, backbone_width_mhz, /*requires_extended_spectrum=*/true);
    calibrate_capacity(trial, candidates);
    const std::size_t max_count = count_addable_poles(base);
    double previous_ratio = trial.good_session_ratio;
    for (std::size_t added_count = 0; added_count < max_count && !has_cleared_target();) {
      const std::size_t step_count = std::min(
          std::clamp<std::size_t>(added_count, 1, kMaxPoleStepCount), max_count - added_count);
      added_count += step_count;
      bool is_improving = false;
      for (Candidate& candidate : candidates) {
        const double previous_count = candidate.estimate_bad_count();
        add_poles(step_count, base.plan.poles.size(), candidate.model);
        is_improving |= kEqualRatingFactor * candidate.estimate_bad_count() < previous_count;
      }
      const Candidate& best =
          *std::ranges::min_element(candidates, {}, &Candidate::estimate_bad_count);
      if (!best.does_crowd_fit() && is_improving && added_count < max_count) continue;
      simulate_design(complete_design(best), kMinSuggestedGain);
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
