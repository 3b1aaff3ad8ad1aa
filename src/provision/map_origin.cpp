#include "provision/map_origin.hpp"

#include <fmt/format.h>

#include <fstream>
#include <map>

#include "provision/pole_directory.hpp"
#include "runtime/failure.hpp"
#include "runtime/files.hpp"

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

PositionsByLabel read_provisioned_positions(const Survey& survey,
                                            const std::filesystem::path& output_directory,
                                            const Identity& site) {
  PositionsByLabel positions;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(output_directory, error)) {
    const std::string label = entry.path().filename();
    try {
      if (const auto position = read_provisioned_position(entry, site); position && label[0] != '.')
        positions[label] = *position;
    } catch (const Failure&) {
      // The other entries need not be poles' directories.
      if (std::ranges::count(survey.poles, label, &SurveyedPole::label) > 0) throw;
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
    if (!does_median_agree && compute_distance(origin, {}) < kMaxOriginDistanceMetres)
      return offset;
  }
  if (!offsets.empty()) return compute_median_point(offsets);
  throw_invalid_input(
      "the survey has none of the poles in {}, such as {:?}, and their map origin is unknown or "
      "far "
      "away; add their rows, or choose another --output",
      output_directory.string(), provisioned.begin()->first);
}

}  // namespace

AlignedSurvey align_with_provisioned_poles(const Survey& survey,
                                           const std::filesystem::path& output_directory,
                                           const Identity& site) {
  AlignedSurvey aligned{survey.poles};
  const PositionsByLabel provisioned = read_provisioned_positions(survey, output_directory, site);
  if (survey.projection) {
    const SurveyPoint offset = find_offset(survey, provisioned, output_directory);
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
  for (const SurveyedPole& pole : aligned.poles) {
    if (provisioned.contains(pole.label)) continue;
    for (const auto& [label, position] : omitted) {
      if (compute_distance(pole.position, position) >= kRoundingToleranceMetres) continue;
      aligned.warnings.push_back(
          fmt::format("{:?} gets a new key at the position of {:?}, which the survey omits; check "
                      "its label column",
                      pole.label, label));
      return aligned;
    }
  }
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
