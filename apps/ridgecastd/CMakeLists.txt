add_executable(ridgecastd launcher.cpp main.cpp)
target_compile_definitions(ridgecastd PRIVATE RIDGECAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgecastd PRIVATE ridgecast_daemon ridgecast_emulated_node)
# glibc refuses the packed relocations of mold 1.10. On arm64, GNU ld 2.40 ignores the option.
target_link_options(ridgecastd PRIVATE -fuse-ld=bfd
                    LINKER:--gc-sections,--as-needed,-z,pack-relative-relocs)
# The kernel maps code 64 kB at a time, so nearly all of a shared library becomes resident.
if(RIDGECAST_STATIC_DAEMON AND NOT RIDGECAST_SANITIZE)
  set_target_properties(ridgecastd PROPERTIES RIDGECAST_STATIC ON)
  # Without --exclude-libs, OpenSSL's private gf_mul() replaces ISA-L's.
  target_link_options(ridgecastd PRIVATE -static-libstdc++ -static-libgcc LINKER:--exclude-libs,ALL)
endif()
ridgecast_install_target(ridgecastd)
