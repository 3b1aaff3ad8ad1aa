find_package(SQLite3 REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(libnl REQUIRED IMPORTED_TARGET libnl-genl-3.0)
ridgecast_select_linkage(sqlite SQLite::SQLite3 libsqlite3.a)
ridgecast_select_linkage(netlink PkgConfig::libnl libnl-genl-3.a libnl-3.a)
ridgecast_add_module(runtime ridgecast_base ridgecast_device ridgecast_link ridgecast_ndn ridgecast_node
                     ${sqlite} spdlog::spdlog_header_only ${netlink})
