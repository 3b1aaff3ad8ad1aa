#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace ridgecast {

/// Why an operation failed. The values are also the reason codes of a block Nack.
enum class ErrorCode : std::uint8_t {
  timeout = 1,
  not_found = 2,
  no_route = 3,
  congestion = 4,
  quota_exceeded = 5,
  withdrawn = 6,
  not_ready = 7,
  unauthorized = 8,
  invalid_input = 9,
  storage_failure = 10,
  over_capacity = 11,
};

std::string_view to_string(ErrorCode code);

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

inline tl::unexpected<Error> make_error(ErrorCode code, std::string message) {
  return tl::unexpected<Error>(Error{code, std::move(message)});
}

/// Completes an asynchronous operation. It runs at most once, never inside the call that started
/// the operation, and may destroy the operation's handle.
template <typename Value = void>
using Callback = std::function<void(Result<Value>)>;

/// An operation in progress. Destroying it cancels it; it must not outlive its node.
class Operation {
 public:
  virtual ~Operation() = default;
};
using OperationHandle = std::unique_ptr<Operation>;

}  // namespace ridgecast
