from django.conf import settings
from django.db import models


class Event(models.Model):
    title = models.TextField(unique=True)
    sold = models.PositiveIntegerField(default=0)
    settings = models.JSONField(default=dict)


class Seat(models.Model):
    event = models.ForeignKey(Event, on_delete=models.CASCADE, related_name="seats")
    number = models.IntegerField()
    price = models.DecimalField(max_digits=10, decimal_places=2)
    owner = models.ForeignKey(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
    sold_at = models.DateTimeField(null=True)

    class Meta:
        unique_together = [("event", "number")]
        indexes = [
            models.Index(fields=["event", "-price"], name="free_seats", condition=models.Q(owner=None))
        ]
        constraints = [models.CheckConstraint(check=models.Q(price__gte=0), name="price_is_positive")]
