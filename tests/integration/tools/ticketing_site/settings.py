import os
import urllib.parse

_url = urllib.parse.urlsplit(os.environ["DATABASE_URL"])

DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": _url.path[1:],
        "USER": _url.username,
        "PASSWORD": _url.password,
        "HOST": _url.hostname,
        "PORT": _url.port,
        "TEST": {"NAME": _url.path[1:]},  # With --keepdb, the test runner then needs no CREATE DATABASE.
    },
}
INSTALLED_APPS = [
    *(
        f"django.contrib.{name}"
        for name in ("admin", "auth", "contenttypes", "flatpages", "sessions", "sites")
    ),
    "tickets",
]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
SECRET_KEY = "only for tests"
SILENCED_SYSTEM_CHECKS = [
    "admin.E403",
    "admin.E406",
    "admin.E408",
    "admin.E409",
    "admin.E410",
]  # There are no pages.
SITE_ID = 1
TIME_ZONE = "Europe/Berlin"
USE_TZ = True
