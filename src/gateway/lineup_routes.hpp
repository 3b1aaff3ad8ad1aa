#pragma once

#include "directory/directory.hpp"
#include "gateway/http/exchange.hpp"
#include "lineup/lineup.hpp"

namespace ridgecast::gateway {

/// Serves the line-up, the festival's logo and the positions of sets in recordings.
class LineupRoutes {
 public:
  explicit LineupRoutes(Directory& directory) : directory_(directory) {}

  /// `path` is the rest of the request's path after /api/lineup.
  void serve_path(http::Exchange& exchange, std::string_view path);

 private:
  void serve_lineup(http::Exchange& exchange);
  void serve_logo(http::Exchange& exchange) const;
  void serve_recording(http::Exchange& exchange);
  /// Returns null if the site has no line-up.
  std::shared_ptr<const Lineup> load_lineup();

  Directory& directory_;
  /// The document that `lineup_` was decoded from.
  Buffer content_;
  std::shared_ptr<const Lineup> lineup_;
};

}  // namespace ridgecast::gateway
