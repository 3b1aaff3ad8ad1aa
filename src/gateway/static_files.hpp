#pragma once

#include <filesystem>

#include "gateway/http/exchange.hpp"

namespace ridgecast::gateway {

/// The built web pages. They are listed at start, so no request can name another file, and each is
/// read on its first request.
class StaticFiles {
 public:
  /// Throws Failure if `root` has no index.html. With an empty `root`, there are no pages.
  explicit StaticFiles(const std::filesystem::path& root);

  /// "/" is index.html, and "/NAME" is also NAME.html. A file FILE.gz is the compressed form
  /// of FILE, and FILE.csp replaces its default Content-Security-Policy.
  void serve_path(http::Exchange& exchange, std::string_view path);

 private:
  struct File {
    std::filesystem::path path;
    http::Body body;
    std::string entity_tag;
  };

  /// Returns null if there is no file at `path`. Throws Failure if it cannot be read.
  const File* load_file(const std::string& path);

  std::map<std::string, File> files_by_path_;
};

}  // namespace ridgecast::gateway
