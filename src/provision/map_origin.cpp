#include "provision/map_origin.hpp"

#include <fmt/format.h>

#include <fstream>
#include <map>

#include "control/key_files.hpp"
#include "provision/pole_directory.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::provision {
namespace {

constexpr const char* kOriginFile = ".origin";
constexpr double kRoundingToleranceMetres = 0.25;
/// A saved origin that is farther from the survey is that of another place.
constexpr double kMaxOriginDistanceMetres = 50'000;
/// Projections from different corners of a site differ by less than this.
constexpr double kProjectionToleranceMetres = 1;
/// The median of this many offsets ignores a pole that has moved.
constexpr std::size_t kMinOffsetCount = 3;

using PositionsByLabel = std::map<std::string, SurveyPoint>;

/// Returns false for other files, for another site's pole, and for a copy under another name.
bool is_pole_directory(const std::filesystem::path& directory, const Identity& site) {
  std::error_code error;
  if (!exists(directory / "pole.cert", error)) return false;
  const CertificatePtr certificate = load_certificate(directory / "pole.cert");
  return directory.filename() == certificate->label &&
         get_signer_id(*ndn::decode_data(certificate->packet)) == site.get_id();
}

PositionsByLabel read_provisioned_positions(const Survey& survey,
                                            const std::filesystem::path& output_directory,
                                            const Identity& site) {
  PositionsByLabel positions;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory, error)) {
    const std::string label = entry.path().filename();
    const bool is_surveyed = std::ranges::count(survey.poles, label, &SurveyedPole::label) > 0;
    if (!is_surveyed && !is_pole_directory(entry, site)) continue;
    if (const auto position = read_provisioned_position(entry, site)) {
      positions[label] = *position;
    } else if (!is_surveyed) {
      throw_invalid_input("{} has no position; add {:?} to the survey, or delete its directory",
                          (entry.path() / "ridgecastd.toml").string(), label);
    }
  }
  return positions;
}

/// Returns what must be added to the positions of `survey`, which has a projection.
SurveyPoint find_offset(const Survey& survey, const PositionsByLabel& provisioned,
                        const std::filesystem::path& output_directory) {
  if (provisioned.empty()) return {};
  std::vector<SurveyPoint> offsets;
  for (const auto& [label, position] : survey.poles) {
    if (const auto found = provisioned.find(label); found != provisioned.end())
      offsets.push_back({found->second.x - position.x, found->second.y - position.y});
  }
  if (SurveyPoint degrees;
      std::ifstream(output_directory / kOriginFile) >> degrees.x >> degrees.y) {
    const SurveyPoint origin = survey.projection->project_point(degrees);
    const SurveyPoint offset{-origin.x, -origin.y};
    // The median changes fewer files, but it follows the poles if most of them have moved.
    const bool does_median_agree =
        offsets.size() >= kMinOffsetCount &&
        compute_distance(compute_median_point(offsets), offset) < kProjectionToleranceMetres;
    // Only a survey of all poles can move the site.
    const bool is_partial = offsets.size() < provisioned.size() && !offsets.empty();
    if (!does_median_agree &&
        (is_partial || compute_distance(origin, {}) < kMaxOriginDistanceMetres))
      return offset;
  }
  if (!offsets.empty()) return compute_median_point(offsets);
  throw_invalid_input(
      "the survey has none of the poles in {}, such as {:?}, and their map origin is unknown or "
      "far "
      "away; add their rows, or choose another --output",
      output_directory.string(), provisioned.begin()->first);
}

/// The survey's own check compares only its rows with each other.
void check_distance_to_site(const AlignedSurvey& survey) {
  if (survey.omitted_poles.empty()) return;
  double distance = HUGE_VAL;
  for (const SurveyedPole& pole : survey.poles) {
    for (const SurveyedPole& omitted_pole : survey.omitted_poles)
      distance = std::min(distance, compute_distance(pole.position, omitted_pole.position));
  }
  if (distance <= kMaxLinkMetres) return;
  throw_invalid_input(
      "the survey's poles, such as {:?}, are {:.0f} km from the provisioned poles that it omits, "
      "such as {:?}; check its coordinates, or delete the directories of removed poles",
      survey.poles[0].label, distance / 1000, survey.omitted_poles[0].label);
}

}  // namespace

AlignedSurvey align_with_provisioned_poles(const Survey& survey,
                                           const std::filesystem::path& output_directory,
                                           const Identity& site) {
  AlignedSurvey aligned{survey.poles};
  const PositionsByLabel provisioned = read_provisioned_positions(survey, output_directory, site);
  const SurveyPoint offset =
      survey.projection ? find_offset(survey, provisioned, output_directory) : SurveyPoint();
  if (survey.projection) {
    aligned.origin_degrees = survey.projection->unproject_point({-offset.x, -offset.y});
    for (auto& [label, position] : aligned.poles) {
      position = {position.x + offset.x, position.y + offset.y};
      const auto found = provisioned.find(label);
      if (found != provisioned.end() &&
          compute_distance(position, found->second) < kRoundingToleranceMetres)
        position = found->second;
    }
  }
  PositionsByLabel omitted = provisioned;
  for (const SurveyedPole& pole : aligned.poles) omitted.erase(pole.label);
  aligned.whole_site = survey;
  bool has_label_warning = false;
  for (const auto& [label, position] : omitted) {
    const auto successor =
        std::ranges::find_if(aligned.poles, [at = position](const SurveyedPole& pole) {
          return compute_distance(pole.position, at) < kRoundingToleranceMetres;
        });
    if (successor == aligned.poles.end()) {
      aligned.omitted_poles.push_back({label, position});
      aligned.whole_site.poles.push_back({label, {position.x - offset.x, position.y - offset.y}});
    } else if (provisioned.contains(successor->label)) {
      aligned.warnings.push_back(fmt::format(
          "{:?} is left out of the plan and of pole-ids, because {:?} has its position; "
          "add it to the survey, or delete its directory",
          label, successor->label));
    } else if (!std::exchange(has_label_warning, true)) {
      aligned.warnings.push_back(
          fmt::format("{:?} gets a new key at the position of {:?}, which the survey omits; check "
                      "its label column",
                      successor->label, label));
    }
  }
  check_distance_to_site(aligned);
  return aligned;
}

void save_map_origin(const AlignedSurvey& survey, const std::filesystem::path& output_directory) {
  if (const auto& origin = survey.origin_degrees) {
    update_file(output_directory / kOriginFile,
                fmt::format("{:.7f} {:.7f}\n", origin->x, origin->y), FileAccess::world_readable);
  } else {
    remove(output_directory / kOriginFile);
  }
}

}  // namespace ridgecast::provision
