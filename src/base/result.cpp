#include "base/result.hpp"

namespace ridgecast {

std::string_view to_string(ErrorCode code) {
  switch (code) {
    case ErrorCode::timeout:
      return "timeout";
    case ErrorCode::not_found:
      return "not_found";
    case ErrorCode::no_route:
      return "no_route";
    case ErrorCode::congestion:
      return "congestion";
    case ErrorCode::quota_exceeded:
      return "quota_exceeded";
    case ErrorCode::withdrawn:
      return "withdrawn";
    case ErrorCode::not_ready:
      return "not_ready";
    case ErrorCode::unauthorized:
      return "unauthorized";
    case ErrorCode::invalid_input:
      return "invalid_input";
    case ErrorCode::storage_failure:
      return "storage_failure";
    case ErrorCode::over_capacity:
      return "over_capacity";
  }
  return "unknown";
}

}  // namespace ridgecast
