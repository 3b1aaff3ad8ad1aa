#pragma once

#include "gateway/http/exchange.hpp"
#include "sharing/phone_copies.hpp"

namespace ridgecast::gateway {

/// Serves /copies, the WebSocket on which a page offers what it has stored and uploads it.
class CopyRoutes {
 public:
  /// `phones` is null on a node that takes no uploads.
  CopyRoutes(sharing::PhoneCopies* phones, std::size_t max_session_count)
      : phones_(phones), max_session_count_(max_session_count) {}

  void open_session(http::Exchange& exchange);

 private:
  class Session;

  sharing::PhoneCopies* phones_;
  std::size_t max_session_count_;
  std::size_t session_count_ = 0;
};

}  // namespace ridgecast::gateway
