#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "base/result.hpp"

namespace ridgecast {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;
/// The output was written, but it has gaps.
inline constexpr int kExitIncomplete = 3;

/// An Error as an exception, for code outside the core.
class Failure : public std::runtime_error {
 public:
  explicit Failure(const Error& error) : Failure(error.code, error.message) {}
  Failure(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

/// The store has a format version that this program does not read. The store is unchanged.
class UnsupportedStoreFormat : public Failure {
 public:
  explicit UnsupportedStoreFormat(const std::string& message)
      : Failure(ErrorCode::storage_failure, message) {}
};

/// Returns the exit status of a program that `error` ends.
inline int get_exit_status(const std::exception& error) {
  const auto* failure = dynamic_cast<const Failure*>(&error);
  return failure && failure->get_code() == ErrorCode::invalid_input ? kExitBadInput : kExitFailure;
}

template <typename... Arguments>
[[noreturn]] void throw_invalid_input(fmt::format_string<Arguments...> format,
                                      Arguments&&... arguments) {
  throw Failure(ErrorCode::invalid_input,
                fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Returns the value of `result`, or throws its error as a Failure.
template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) throw Failure(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

}  // namespace ridgecast
