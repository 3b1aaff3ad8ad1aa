pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET GLOBAL libisal)
ridgecast_add_module(link ridgecast_base ridgecast_ndn PkgConfig::ISAL)
