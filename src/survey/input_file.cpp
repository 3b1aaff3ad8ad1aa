#include "survey/input_file.hpp"

#include <fstream>

namespace ridgecast {

Result<std::string> read_input_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) return make_error(ErrorCode::invalid_input, error.message());
  if (size > kMaxInputFileSize)
    return make_error(ErrorCode::invalid_input, "the file exceeds 16 MiB");
  std::string contents(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(contents.data(), std::ssize(contents))) {
    return make_error(ErrorCode::invalid_input, "the file cannot be read");
  }
  if (contents.find('\0') != std::string::npos) {
    return make_error(ErrorCode::invalid_input, "the file is not UTF-8 text; save it as UTF-8");
  }
  return contents;
}

}  // namespace ridgecast
