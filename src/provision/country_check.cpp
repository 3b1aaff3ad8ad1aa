#include "provision/country_check.hpp"

#include <array>
#include <fstream>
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
/// With no country, the distance beyond which a position may be wrong.
constexpr double kMinRemoteDistanceMetres = 300'000;
/// tzdata lists polar stations, which are no likelier sites than a remote position.
constexpr double kMaxLikelyLatitude = 60;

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

/// Returns false only if the cell of one degree at `degrees`, and the eight around it, are all sea.
bool is_near_land(SurveyPoint degrees) {
  static constexpr std::array<const char*, 180> kRows{
#include "provision/land_mask.inc"
  };
  if (std::abs(degrees.x) >= 89 || std::abs(degrees.y) >= 89) return true;
  const int first_row = static_cast<int>(degrees.y + 89);
  const int first_column = static_cast<int>(degrees.x + 89);
  for (int row = first_row; row < first_row + 3; ++row) {
    for (int column = first_column; column < first_column + 3; ++column) {
      const int digit = std::stoi(std::string(1, kRows.at(row)[column / 4]), nullptr, 16);
      if ((digit & (8 >> column % 4)) != 0) return true;
    }
  }
  return false;
}

}  // namespace

void check_site_on_land(SurveyPoint degrees) {
  if (is_near_land(degrees) || !is_near_land({degrees.y, degrees.x})) return;
  throw_invalid_input(
      "the survey is at latitude {:.2f}, longitude {:.2f}, in the open sea; its latitude and "
      "longitude columns seem to be exchanged. For a site at sea, give x and y in metres",
      degrees.y, degrees.x);
}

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

std::optional<std::string> describe_suspect_axis_order(SurveyPoint degrees) {
  if (std::abs(degrees.x) > kMaxLikelyLatitude) return std::nullopt;
  const std::vector<SurveyPoint> cities = list_cities(std::nullopt);
  const double distance = find_city_distance(degrees, cities);
  const double exchanged_distance = find_city_distance({degrees.y, degrees.x}, cities);
  if (distance <= std::max(kMinRemoteDistanceMetres, kMinDistanceRatio * exchanged_distance))
    return std::nullopt;
  return fmt::format(
      "the survey's latitude and longitude columns may be exchanged: latitude {0:.2f}, longitude "
      "{1:.2f} is {2:.0f} km from the nearest city in tzdata, and latitude {1:.2f}, longitude "
      "{0:.2f} is {3:.0f} km from one; the site is provisioned at the first position",
      degrees.y, degrees.x, distance / 1000, exchanged_distance / 1000);
}

}  // namespace ridgecast::provision
