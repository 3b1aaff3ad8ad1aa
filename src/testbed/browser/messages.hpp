#pragma once

#include "content/stream.hpp"
#include "link/access_category.hpp"
#include "testbed/tcp/tcp_sender.hpp"

/// The testbed's form of the gateway's HTTP messages: the same fields, padded to the size of real
/// headers.
namespace ridgecast::testbed {

/// Asks for the stream with the encoded name `name` or, if `name` is empty, for the segment `key`.
struct HttpQuery {
  Bytes name;
  SegmentKey key;
  /// The most layers that the player accepts or, for `cdn`, the rendition from 1 up.
  std::uint8_t layer_count = 1;
  Duration enhancement_timeout{};
  Duration buffered_time{};
  Duration stalled_time{};
  /// If above 0, it asks instead for a file of this size that the pole has at hand.
  std::uint32_t file_size = 0;
};

struct HttpResponse {
  std::optional<ErrorCode> error;
  Duration retry_after{};
  SegmentNumber live_edge = 0;
  /// See LiveEdgeTracker::estimate_live_position().
  Duration live_position{};
  /// `cdn` only: the time since the segment was published.
  Duration age{};
  std::uint8_t layer_count = 0;
  /// A certificate and a stream record, the payload of each layer, or that of one rendition.
  std::vector<Slices> parts;
  /// The signed manifest of the layers.
  Slices manifest;
};

struct TcpResponse {
  TcpMessage message;
  /// Absent: that of the listening socket.
  std::optional<AccessCategory> category;
};

/// `slice_size` is the largest payload of one frame.
Buffer encode_http_query(const HttpQuery& query, std::size_t slice_size);
HttpQuery decode_http_query(const Buffer& request);
TcpResponse encode_http_response(const HttpResponse& response,
                                 std::optional<AccessCategory> category = {});
HttpResponse decode_http_response(const Slices& slices);

}  // namespace ridgecast::testbed
