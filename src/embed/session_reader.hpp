#pragma once

#include <condition_variable>
#include <queue>

#include "embed/embedded_node.hpp"
#include "embed/ridgecast.h"

namespace ridgecast {

/// Passes one session's segments from the node's thread to the app's, as fragmented MP4.
class SessionReader : private SessionObserver {
 public:
  SessionReader(EmbeddedNode& node, const ndn::Name& name);
  ~SessionReader() override;

  /// Throws Failure if the session has failed.
  RidgecastStatus read_segment(Duration timeout, RidgecastSegment& output);

 private:
  struct ReadySegment {
    StreamPtr stream;
    SegmentNumber number = 0;
    Segment segment;
  };

  void on_stream_resolved(const StreamPtr& stream) override;
  void on_segment_ready(SegmentNumber number, const Segment& segment) override;
  void on_session_ended(const Result<>& result) override;
  void build_output(const ReadySegment& ready);

  EmbeddedNode& node_;
  OperationHandle session_;

  std::mutex mutex_;
  std::condition_variable changed_;
  StreamPtr stream_;
  std::queue<ReadySegment> segments_;
  std::optional<Result<>> outcome_;

  // Used by the app's thread alone.
  /// The key of the previous output, and its index in the MP4 timeline.
  std::optional<SegmentKey> previous_key_;
  SegmentNumber timeline_index_ = 0;
  Bytes output_;
};

}  // namespace ridgecast
