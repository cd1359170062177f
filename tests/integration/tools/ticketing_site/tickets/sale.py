"""Sells an event's seats to concurrent buyers through the ORM, and checks the outcome."""

import concurrent.futures
import datetime

import pytest
from django.contrib.auth.models import Permission, User
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, Exists, F, OuterRef, Sum
from django.db.models.functions import TruncDate

from tickets.models import Event, Seat

SEAT_COUNT = 40
SOLD_AT = datetime.datetime(2027, 5, 1, 23, tzinfo=datetime.timezone.utc)  # The next day in Berlin.


def buy_until_sold_out(event, buyer):
    while True:
        with transaction.atomic():
            seat = (
                event.seats.select_for_update(skip_locked=True).filter(owner=None).order_by("-price").first()
            )
            if seat is None:
                break
            seat.owner = buyer
            seat.sold_at = SOLD_AT
            seat.save()
            Event.objects.filter(pk=event.pk).update(sold=F("sold") + 1)
    connection.close()


def run_sale():
    event, _ = Event.objects.get_or_create(title="Fête", defaults={"settings": {"limits": {"order": 4}}})
    Seat.objects.bulk_create(Seat(event=event, number=number, price=number) for number in range(SEAT_COUNT))
    buyers = [User.objects.create(username=f"buyer{number}") for number in range(4)]
    buyers[0].user_permissions.add(Permission.objects.get(codename="view_seat"))
    assert [buyer.has_perm("tickets.view_seat") for buyer in buyers] == [True, False, False, False]

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda buyer: buy_until_sold_out(event, buyer), buyers))
    sold_out = Event.objects.filter(~Exists(Seat.objects.filter(event=OuterRef("pk"), owner=None)))
    totals = sold_out.filter(title__istartswith="f", settings__limits__order=4).annotate(
        revenue=Sum("seats__price")
    )
    assert list(totals.values_list("sold", "revenue")) == [(SEAT_COUNT, sum(range(SEAT_COUNT)))]
    by_day = Seat.objects.values_list(TruncDate("sold_at")).annotate(Count("id"))
    assert list(by_day) == [(datetime.date(2027, 5, 2), SEAT_COUNT)]

    with pytest.raises(IntegrityError), transaction.atomic():
        Seat.objects.create(event_id=999, number=1, price=1)
    with pytest.raises(IntegrityError):
        Seat.objects.create(event=event, number=-1, price=-1)
    User.objects.all().delete()
    assert event.seats.filter(owner=None).count() == SEAT_COUNT
    event.delete()
    assert not Seat.objects.exists()
