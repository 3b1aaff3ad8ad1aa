// FFmpeg depends on 200 libraries, which take 0.1 s to load. This file defines each of its
// functions that the program calls as a stub that loads the function's library at the first call.
// A function that is missing here makes the linker add its library to every start again.

#include <dlfcn.h>

#include <stdexcept>

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavdevice/avdevice.h>
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
#include <libavformat/avformat.h>
#include <libavutil/adler32.h>
#include <libavutil/avstring.h>
#include <libavutil/cpu.h>
#include <libavutil/display.h>
#include <libavutil/imgutils.h>
#include <libavutil/opt.h>
#include <libavutil/parseutils.h>
#include <libavutil/pixdesc.h>
}

namespace {

constexpr char kAvutilLibrary[] = "libavutil.so." AV_STRINGIFY(LIBAVUTIL_VERSION_MAJOR);
constexpr char kAvcodecLibrary[] = "libavcodec.so." AV_STRINGIFY(LIBAVCODEC_VERSION_MAJOR);
constexpr char kAvformatLibrary[] = "libavformat.so." AV_STRINGIFY(LIBAVFORMAT_VERSION_MAJOR);
constexpr char kAvfilterLibrary[] = "libavfilter.so." AV_STRINGIFY(LIBAVFILTER_VERSION_MAJOR);
constexpr char kAvdeviceLibrary[] = "libavdevice.so." AV_STRINGIFY(LIBAVDEVICE_VERSION_MAJOR);

void* load_function(const char* library_name, const char* function_name) {
  // With RTLD_GLOBAL, srt_listener.cpp finds the functions that it interposes.
  void* library = dlopen(library_name, RTLD_LAZY | RTLD_GLOBAL);
  void* function = library != nullptr ? dlsym(library, function_name) : nullptr;
  if (function == nullptr)
    throw std::runtime_error(std::string("cannot load FFmpeg: ") + dlerror());
  return function;
}

template <const char* LibraryName, const char* FunctionName, typename Result, typename... Arguments>
Result call_function(Arguments... arguments) {
  static const auto function =
      reinterpret_cast<Result (*)(Arguments...)>(load_function(LibraryName, FunctionName));
  return function(arguments...);
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses)
// An indirect function gives a template's instance a C name.
#define DEFINE_STUB(library_name, name)               \
  constexpr char kName_##name[] = #name;              \
  extern "C" decltype(&(name)) resolve_##name() {     \
    return call_function<library_name, kName_##name>; \
  }                                                   \
  extern "C" [[gnu::ifunc("resolve_" #name)]] decltype(name) name;
// NOLINTEND(bugprone-macro-parentheses)

DEFINE_STUB(kAvutilLibrary, av_adler32_update)
DEFINE_STUB(kAvutilLibrary, av_channel_description)
DEFINE_STUB(kAvutilLibrary, av_channel_layout_channel_from_index)
DEFINE_STUB(kAvutilLibrary, av_channel_layout_copy)
DEFINE_STUB(kAvutilLibrary, av_channel_layout_default)
DEFINE_STUB(kAvutilLibrary, av_channel_layout_describe)
DEFINE_STUB(kAvutilLibrary, av_channel_layout_uninit)
DEFINE_STUB(kAvutilLibrary, av_compare_mod)
DEFINE_STUB(kAvutilLibrary, av_cpu_count)
DEFINE_STUB(kAvutilLibrary, av_dict_free)
DEFINE_STUB(kAvutilLibrary, av_dict_get)
DEFINE_STUB(kAvutilLibrary, av_dict_parse_string)
DEFINE_STUB(kAvutilLibrary, av_dict_set)
DEFINE_STUB(kAvutilLibrary, av_display_matrix_flip)
DEFINE_STUB(kAvutilLibrary, av_display_rotation_set)
DEFINE_STUB(kAvutilLibrary, av_fourcc_make_string)
DEFINE_STUB(kAvutilLibrary, av_frame_alloc)
DEFINE_STUB(kAvutilLibrary, av_frame_clone)
DEFINE_STUB(kAvutilLibrary, av_frame_copy_props)
DEFINE_STUB(kAvutilLibrary, av_frame_free)
DEFINE_STUB(kAvutilLibrary, av_frame_get_buffer)
DEFINE_STUB(kAvutilLibrary, av_frame_get_side_data)
DEFINE_STUB(kAvutilLibrary, av_frame_make_writable)
DEFINE_STUB(kAvutilLibrary, av_frame_new_side_data)
DEFINE_STUB(kAvutilLibrary, av_frame_remove_side_data)
DEFINE_STUB(kAvutilLibrary, av_free)
DEFINE_STUB(kAvutilLibrary, av_freep)
DEFINE_STUB(kAvutilLibrary, av_get_media_type_string)
DEFINE_STUB(kAvutilLibrary, av_get_token)
DEFINE_STUB(kAvutilLibrary, av_image_copy)
DEFINE_STUB(kAvutilLibrary, av_log_set_callback)
DEFINE_STUB(kAvutilLibrary, av_log_set_level)
DEFINE_STUB(kAvutilLibrary, av_malloc)
DEFINE_STUB(kAvutilLibrary, av_memdup)
DEFINE_STUB(kAvutilLibrary, av_mul_q)
DEFINE_STUB(kAvutilLibrary, av_opt_child_class_iterate)
DEFINE_STUB(kAvutilLibrary, av_opt_find)
DEFINE_STUB(kAvutilLibrary, av_opt_free)
DEFINE_STUB(kAvutilLibrary, av_opt_get_int)
DEFINE_STUB(kAvutilLibrary, av_opt_set)
DEFINE_STUB(kAvutilLibrary, av_opt_set_int)
DEFINE_STUB(kAvutilLibrary, av_parse_time)
DEFINE_STUB(kAvutilLibrary, av_pix_fmt_desc_get)
DEFINE_STUB(kAvutilLibrary, av_rescale)
DEFINE_STUB(kAvutilLibrary, av_rescale_q)
DEFINE_STUB(kAvutilLibrary, av_strerror)

DEFINE_STUB(kAvcodecLibrary, av_new_packet)
DEFINE_STUB(kAvcodecLibrary, av_packet_alloc)
DEFINE_STUB(kAvcodecLibrary, av_packet_clone)
DEFINE_STUB(kAvcodecLibrary, av_packet_copy_props)
DEFINE_STUB(kAvcodecLibrary, av_packet_free)
DEFINE_STUB(kAvcodecLibrary, av_packet_get_side_data)
DEFINE_STUB(kAvcodecLibrary, av_packet_make_writable)
DEFINE_STUB(kAvcodecLibrary, av_packet_rescale_ts)
DEFINE_STUB(kAvcodecLibrary, avcodec_alloc_context3)
DEFINE_STUB(kAvcodecLibrary, avcodec_decode_subtitle2)
DEFINE_STUB(kAvcodecLibrary, avcodec_descriptor_get)
DEFINE_STUB(kAvcodecLibrary, avcodec_find_decoder)
DEFINE_STUB(kAvcodecLibrary, avcodec_find_decoder_by_name)
DEFINE_STUB(kAvcodecLibrary, avcodec_find_encoder_by_name)
DEFINE_STUB(kAvcodecLibrary, avcodec_free_context)
DEFINE_STUB(kAvcodecLibrary, avcodec_get_name)
DEFINE_STUB(kAvcodecLibrary, avcodec_is_open)
DEFINE_STUB(kAvcodecLibrary, avcodec_open2)
DEFINE_STUB(kAvcodecLibrary, avcodec_parameters_copy)
DEFINE_STUB(kAvcodecLibrary, avcodec_parameters_from_context)
DEFINE_STUB(kAvcodecLibrary, avcodec_parameters_to_context)
DEFINE_STUB(kAvcodecLibrary, avcodec_receive_frame)
DEFINE_STUB(kAvcodecLibrary, avcodec_receive_packet)
DEFINE_STUB(kAvcodecLibrary, avcodec_send_frame)
DEFINE_STUB(kAvcodecLibrary, avcodec_send_packet)
DEFINE_STUB(kAvcodecLibrary, avsubtitle_free)

DEFINE_STUB(kAvformatLibrary, av_find_input_format)
DEFINE_STUB(kAvformatLibrary, av_find_program_from_stream)
DEFINE_STUB(kAvformatLibrary, av_interleaved_write_frame)
DEFINE_STUB(kAvformatLibrary, av_match_ext)
DEFINE_STUB(kAvformatLibrary, av_probe_input_format2)
DEFINE_STUB(kAvformatLibrary, av_read_frame)
DEFINE_STUB(kAvformatLibrary, av_stream_get_parser)
DEFINE_STUB(kAvformatLibrary, av_stream_get_side_data)
DEFINE_STUB(kAvformatLibrary, av_stream_new_side_data)
DEFINE_STUB(kAvformatLibrary, av_url_split)
DEFINE_STUB(kAvformatLibrary, av_write_trailer)
DEFINE_STUB(kAvformatLibrary, avformat_alloc_context)
DEFINE_STUB(kAvformatLibrary, avformat_alloc_output_context2)
DEFINE_STUB(kAvformatLibrary, avformat_close_input)
DEFINE_STUB(kAvformatLibrary, avformat_find_stream_info)
DEFINE_STUB(kAvformatLibrary, avformat_free_context)
DEFINE_STUB(kAvformatLibrary, avformat_get_class)
DEFINE_STUB(kAvformatLibrary, avformat_index_get_entries_count)
DEFINE_STUB(kAvformatLibrary, avformat_index_get_entry)
DEFINE_STUB(kAvformatLibrary, avformat_new_stream)
DEFINE_STUB(kAvformatLibrary, avformat_open_input)
DEFINE_STUB(kAvformatLibrary, avformat_write_header)
DEFINE_STUB(kAvformatLibrary, avio_alloc_context)
DEFINE_STUB(kAvformatLibrary, avio_closep)
DEFINE_STUB(kAvformatLibrary, avio_context_free)
DEFINE_STUB(kAvformatLibrary, avio_open)
DEFINE_STUB(kAvformatLibrary, avio_open2)
DEFINE_STUB(kAvformatLibrary, avio_protocol_get_class)
DEFINE_STUB(kAvformatLibrary, avio_rb32)
DEFINE_STUB(kAvformatLibrary, avio_rb64)
DEFINE_STUB(kAvformatLibrary, avio_read)
DEFINE_STUB(kAvformatLibrary, avio_read_partial)
DEFINE_STUB(kAvformatLibrary, avio_rl32)
DEFINE_STUB(kAvformatLibrary, avio_seek)
DEFINE_STUB(kAvformatLibrary, avio_size)

DEFINE_STUB(kAvfilterLibrary, av_buffersink_get_frame)
DEFINE_STUB(kAvfilterLibrary, av_buffersink_get_time_base)
DEFINE_STUB(kAvfilterLibrary, av_buffersrc_add_frame)
DEFINE_STUB(kAvfilterLibrary, avfilter_graph_alloc)
DEFINE_STUB(kAvfilterLibrary, avfilter_graph_config)
DEFINE_STUB(kAvfilterLibrary, avfilter_graph_free)
DEFINE_STUB(kAvfilterLibrary, avfilter_graph_parse_ptr)

DEFINE_STUB(kAvdeviceLibrary, avdevice_register_all)
