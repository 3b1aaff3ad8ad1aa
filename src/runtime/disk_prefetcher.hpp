#pragma once

#include <boost/asio/thread_pool.hpp>

#include "runtime/event_loop.hpp"
#include "runtime/sqlite_database.hpp"

namespace ridgecast {

/// Reads values on its own thread and discards them, which leaves them in the kernel's page cache.
/// It holds no copy, so a concurrent write cannot make a later read stale.
class DiskPrefetcher {
 public:
  DiskPrefetcher(EventLoop& loop, std::filesystem::path database_path)
      : loop_(loop), database_path_(std::move(database_path)) {}

  [[nodiscard]] OperationHandle prefetch_values(std::vector<std::string> keys,
                                                std::function<void()> on_ready);

 private:
  void read_values(const std::vector<std::string>& keys);

  EventLoop& loop_;
  std::filesystem::path database_path_;
  std::optional<SqliteDatabase> database_;  ///< Opened and used by `thread_`.
  boost::asio::thread_pool thread_{1};
};

}  // namespace ridgecast
