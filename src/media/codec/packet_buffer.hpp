#pragma once

#include "media/codec/blocking_queue.hpp"
#include "media/codec/demuxer.hpp"

namespace ridgecast::media {

/// A packet, with the state of its demuxer at the time when it was read.
struct SourcePacket {
  PacketPtr packet;
  const AVStream* stream = nullptr;
  bool is_audio_expected = false;
  /// On the clock of get_monotonic_time().
  Duration arrival_time{};
};

/// Reads a real-time source on its own thread. A slow decoder or encoder thus neither makes the
/// sender drop packets nor changes their arrival times.
class PacketBuffer {
 public:
  /// `read_packet` reads from `demuxer`, which no other thread may use until this is destroyed.
  PacketBuffer(Demuxer& demuxer, std::function<std::optional<SourcePacket>()> read_packet);
  ~PacketBuffer();

  /// Returns nothing after the last packet. A packet's stream lives as long as this object.
  std::optional<SourcePacket> pop_packet() { return packets_.pop(); }

 private:
  /// 7 minutes at 5 Mbit/s, or 5 s of uncompressed 720p.
  static constexpr std::size_t kMaxByteCount = std::size_t{256} << 20;

  /// libavformat changes a stream while it reads, so the decoder gets a copy.
  const AVStream& copy_stream(const AVStream& stream);

  Demuxer& demuxer_;
  std::unique_ptr<AVFormatContext, decltype(&avformat_free_context)> copies_;
  std::map<int, const AVStream*> copies_by_index_;
  BlockingQueue<SourcePacket> packets_{kMaxByteCount};
  std::jthread thread_;
};

}  // namespace ridgecast::media
