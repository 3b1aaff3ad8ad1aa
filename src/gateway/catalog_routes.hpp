#pragma once

#include "directory/directory.hpp"
#include "gateway/http/exchange.hpp"
#include "gateway/playout/playout_service.hpp"

namespace ridgecast::gateway {

/// Serves the directory's stream records as JSON.
class CatalogRoutes {
 public:
  CatalogRoutes(Directory& directory, PlayoutService& playout);

  /// Serves one page of the catalogue, selected by `prefix`, `kind`, `offset` and `limit`.
  void serve_catalog(http::Exchange& exchange);
  /// Serves the stream that `name_uri` resolves to. Its "published_segment_count" follows the live
  /// edge.
  void serve_stream(http::Exchange& exchange, std::string_view name_uri);

 private:
  Directory& directory_;
  PlayoutService& playout_;
};

}  // namespace ridgecast::gateway
