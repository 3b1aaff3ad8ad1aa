#include "survey/projection.hpp"

#include <algorithm>
#include <numbers>
#include <vector>

namespace ridgecast {
namespace {

constexpr double kEquatorialRadius = 6'378'137;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

}  // namespace

SurveyPoint compute_median_point(std::span<const SurveyPoint> points) {
  std::vector<SurveyPoint> sorted(points.begin(), points.end());
  const auto middle = sorted.begin() + (sorted.size() - 1) / 2;
  SurveyPoint median;
  for (const auto axis : {&SurveyPoint::x, &SurveyPoint::y}) {
    std::ranges::nth_element(sorted, middle, {}, axis);
    median.*axis = (*middle).*axis;
  }
  return median;
}

double compute_extent(std::span<const SurveyPoint> points) {
  const auto [west, east] = std::ranges::minmax(points, {}, &SurveyPoint::x);
  const auto [south, north] = std::ranges::minmax(points, {}, &SurveyPoint::y);
  return std::max(east.x - west.x, north.y - south.y);
}

SurveyPoint unproject_web_mercator(SurveyPoint point) {
  return {point.x / kEquatorialRadius / kRadiansPerDegree,
          std::atan(std::sinh(point.y / kEquatorialRadius)) / kRadiansPerDegree};
}

SiteProjection::SiteProjection(std::span<const SurveyPoint> site_degrees) {
  constexpr double kEccentricitySquared = 6.69437999014e-3;
  // A site may lie across the antimeridian.
  const SurveyPoint west = std::ranges::min(site_degrees, {}, [&](SurveyPoint point) {
    return std::remainder(point.x - site_degrees.front().x, 360);
  });
  const auto [south, north] = std::ranges::minmax(site_degrees, {}, &SurveyPoint::y);
  const double latitude = (south.y + north.y) / 2 * kRadiansPerDegree;
  const double curvature = 1 - kEccentricitySquared * std::pow(std::sin(latitude), 2);
  const double normal_radius = kEquatorialRadius / std::sqrt(curvature);
  const double meridian_radius = normal_radius * (1 - kEccentricitySquared) / curvature;
  origin_degrees = {west.x, south.y};
  metres_per_degree = {kRadiansPerDegree * normal_radius * std::cos(latitude),
                       kRadiansPerDegree * meridian_radius};
}

SurveyPoint SiteProjection::project_point(SurveyPoint degrees) const {
  return {std::remainder(degrees.x - origin_degrees.x, 360) * metres_per_degree.x,
          (degrees.y - origin_degrees.y) * metres_per_degree.y};
}

SurveyPoint SiteProjection::unproject_point(SurveyPoint metres) const {
  return {std::remainder(origin_degrees.x + metres.x / metres_per_degree.x, 360),
          origin_degrees.y + metres.y / metres_per_degree.y};
}

}  // namespace ridgecast
