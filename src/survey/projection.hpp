#pragma once

#include <boost/describe/class.hpp>
#include <cmath>
#include <span>

namespace ridgecast {

/// East (`x`) and north (`y`), in metres or in degrees.
struct SurveyPoint {
  double x = 0;
  double y = 0;
};
BOOST_DESCRIBE_STRUCT(SurveyPoint, (), (x, y))

inline double compute_distance(SurveyPoint from, SurveyPoint to) {
  return std::hypot(from.x - to.x, from.y - to.y);
}

// `points` must not be empty.
/// Returns the lower median of each coordinate.
SurveyPoint compute_median_point(std::span<const SurveyPoint> points);
/// Returns the longer side of the bounding box.
double compute_extent(std::span<const SurveyPoint> points);

/// Returns the longitude and latitude of a point of EPSG:3857.
SurveyPoint unproject_web_mercator(SurveyPoint point);

/// Maps degrees to metres east and north of a site's south-west corner, on the plane that is
/// tangent to the WGS 84 ellipsoid at the site.
struct SiteProjection {
  SiteProjection() = default;
  explicit SiteProjection(std::span<const SurveyPoint> site_degrees);

  SurveyPoint project_point(SurveyPoint degrees) const;
  SurveyPoint unproject_point(SurveyPoint metres) const;

  SurveyPoint origin_degrees;
  SurveyPoint metres_per_degree;
};
BOOST_DESCRIBE_STRUCT(SiteProjection, (), (origin_degrees, metres_per_degree))

}  // namespace ridgecast
