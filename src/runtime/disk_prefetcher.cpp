#include "runtime/disk_prefetcher.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace ridgecast {
namespace {

struct Prefetch final : Operation {
  Lifetime lifetime;
};

}  // namespace

OperationHandle DiskPrefetcher::prefetch_values(std::vector<std::string> keys,
                                                std::function<void()> on_ready) {
  auto prefetch = std::make_unique<Prefetch>();
  boost::asio::post(thread_,
                    [this, keys = std::move(keys), token = prefetch->lifetime.get_token(),
                     handler = loop_.bind_handler(prefetch->lifetime, std::move(on_ready))] {
                      if (token.expired()) return;
                      read_values(keys);
                      boost::asio::post(loop_.get_io_context(), handler);
                    });
  return prefetch;
}

void DiskPrefetcher::read_values(const std::vector<std::string>& keys) {
  try {
    if (!database_) database_.emplace(database_path_);
    for (const std::string& key : keys) database_->read_value(key);
  } catch (const std::runtime_error& error) {
    spdlog::debug("prefetch failed: {}", error.what());  // The read that follows reports it.
  }
}

}  // namespace ridgecast
