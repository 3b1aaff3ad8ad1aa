#include "directory/compression.hpp"

#include <boost/beast/zlib.hpp>

namespace ridgecast::directory {
namespace {

namespace zlib = boost::beast::zlib;

template <typename Stream>
std::optional<Bytes> run_stream(ByteSpan input, std::size_t max_size) {
  Bytes output(max_size + 1);
  zlib::z_params buffers{.next_in = input.data(),
                         .avail_in = input.size(),
                         .next_out = output.data(),
                         .avail_out = output.size()};
  boost::system::error_code error;
  Stream().write(buffers, zlib::Flush::sync, error);
  if (error || buffers.total_out > max_size) return std::nullopt;
  output.resize(buffers.total_out);
  return output;
}

}  // namespace

Bytes compress_bytes(ByteSpan input) {
  return run_stream<zlib::deflate_stream>(input, zlib::deflate_upper_bound(input.size()))
      .value_or(Bytes());
}

std::optional<Bytes> decompress_bytes(ByteSpan input, std::size_t max_size) {
  return run_stream<zlib::inflate_stream>(input, max_size);
}

}  // namespace ridgecast::directory
