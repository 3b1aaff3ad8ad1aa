#pragma once

#include "media/codec/decoder.hpp"

extern "C" {
#include <libavfilter/avfilter.h>
}

namespace ridgecast::media {

/// libavfilter cannot convert a frame. The chain is empty afterwards, and can take other frames.
class FilterError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A linear libavfilter graph that is rebuilt whenever its description changes, so a source can
/// change its format at any frame.
class FilterChain {
 public:
  /// The frames passed to `on_frame` have timestamps in `output_time_base`.
  FilterChain(AVRational output_time_base, FrameHandler on_frame)
      : output_time_base_(output_time_base), on_frame_(std::move(on_frame)) {}

  /// `description` begins with a buffer source and ends with a buffer sink.
  void filter_frame(const std::string& description, FramePtr frame);
  /// Outputs the frames that the filters still hold, and discards the filters' state.
  void flush_frames();

 private:
  void build_graph(const std::string& description);
  void run_graph(AVFrame* input);
  void check_graph_status(int status, std::string_view action);

  AVRational output_time_base_;
  FrameHandler on_frame_;
  std::string description_;
  FfmpegPtr<AVFilterGraph, avfilter_graph_free> graph_;
  AVFilterContext* source_ = nullptr;
  AVFilterContext* sink_ = nullptr;
};

}  // namespace ridgecast::media
