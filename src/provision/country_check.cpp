#include "provision/country_check.hpp"

#include <array>
#include <fstream>
#include <optional>
#include <regex>

#include "runtime/failure.hpp"

namespace ridgecast::provision {
namespace {

constexpr const char* kZoneTablePath = "/usr/share/zoneinfo/zone.tab";
/// A country may have only one listed city, so a position is wrong only if it is both this far
/// from all, and kMinDistanceRatio times as far as the exchanged one.
constexpr double kMinCityDistanceMetres = 1'500'000;
constexpr double kMinDistanceRatio = 3;
/// tzdata lists an overseas territory under its own code, so a position this near to any city may
/// be right.
constexpr double kTerritoryRadiusMetres = 100'000;

/// Returns the cities of all countries if `country` is absent.
std::vector<SurveyPoint> list_cities(std::optional<std::string_view> country) {
  // ISO 6709: a sign, degrees, minutes and optional seconds, of the latitude and the longitude.
  const std::regex pattern(R"(^(\w\w)\t([+-]\d\d)(\d\d)\d*([+-]\d\d\d)(\d\d))");
  std::vector<SurveyPoint> cities;
  std::ifstream file(kZoneTablePath);
  for (std::string line; std::getline(file, line);) {
    std::smatch match;
    if (!std::regex_search(line, match, pattern) || (country && match.str(1) != *country)) continue;
    const auto read_angle = [&](int index) {
      const double degrees = std::stod(match.str(index));
      return degrees + std::copysign(std::stod(match.str(index + 1)) / 60, degrees);
    };
    cities.push_back({read_angle(4), read_angle(2)});
  }
  return cities;
}

double find_city_distance(SurveyPoint degrees, const std::vector<SurveyPoint>& cities) {
  double distance = HUGE_VAL;
  for (const SurveyPoint city : cities) {
    const SiteProjection projection(std::array{degrees, city});
    distance = std::min(distance, compute_distance(projection.project_point(degrees),
                                                   projection.project_point(city)));
  }
  return distance;
}

}  // namespace

void check_axis_order(SurveyPoint degrees, std::string_view country) {
  if (std::abs(degrees.x) > 90) return;
  const std::vector<SurveyPoint> cities = list_cities(country);
  const double distance = find_city_distance(degrees, cities);
  if (distance <= kMinCityDistanceMetres ||
      distance <= kMinDistanceRatio * find_city_distance({degrees.y, degrees.x}, cities) ||
      find_city_distance(degrees, list_cities(std::nullopt)) <= kTerritoryRadiusMetres)
    return;
  throw_invalid_input(
      "the survey is at latitude {:.2f}, longitude {:.2f}, far from --country {}; its latitude and "
      "longitude columns seem to be exchanged",
      degrees.y, degrees.x, country);
}

}  // namespace ridgecast::provision
